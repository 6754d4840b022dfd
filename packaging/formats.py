"""Tar, Debian and OCI archives whose bytes depend only on their contents: no clock, owner, umask or order gets in."""

import gzip
import hashlib
import io
import json
import tarfile
from dataclasses import dataclass
from pathlib import PurePosixPath


@dataclass(frozen=True)
class Entry:
    """A file, or without content a folder."""

    content: bytes | None = None
    mode: int = 0o644
    owner: int = 0


Tree = dict[str, Entry]


@dataclass(frozen=True)
class Archiver:
    time: int
    compression: int

    def tar(self, tree: Tree, prefix: str = "") -> bytes:
        parents = {str(parent) for path in tree for parent in PurePosixPath(path).parents[:-1]}
        entries = dict.fromkeys(parents, Entry(mode=0o755)) | tree
        output = io.BytesIO()
        with tarfile.open(fileobj=output, mode="w", format=tarfile.GNU_FORMAT) as archive:
            for path, entry in sorted(entries.items()):
                member = tarfile.TarInfo(prefix + path)
                member.type = tarfile.DIRTYPE if entry.content is None else tarfile.REGTYPE
                member.mode, member.mtime, member.size = entry.mode, self.time, len(entry.content or b"")
                member.uid = member.gid = entry.owner
                archive.addfile(member, io.BytesIO(entry.content or b""))
        return output.getvalue()

    def gzip(self, content: bytes) -> bytes:
        return gzip.compress(content, self.compression, mtime=0)

    def deb(self, control: str, scripts: dict[str, bytes], tree: Tree) -> bytes:
        """As deb(5) has it. Whatever is under /etc is the administrator's to edit."""
        files = {path: entry.content for path, entry in sorted(tree.items()) if entry.content is not None}
        texts = {
            "control": f"Installed-Size: {sum(len(content) // 1024 + 1 for content in files.values())}\n",
            "conffiles": "".join(f"/{path}\n" for path in files if path.startswith("etc/")),
            "md5sums": "".join(f"{hashlib.md5(content).hexdigest()}  {path}\n" for path, content in files.items()),
        }
        texts["control"] = control + texts["control"]
        about = {name: Entry(text.encode()) for name, text in texts.items() if text}
        about |= {name: Entry(script, 0o755) for name, script in scripts.items()}
        members = {
            "debian-binary": b"2.0\n",
            "control.tar.gz": self.gzip(self.tar(about, "./")),
            "data.tar.gz": self.gzip(self.tar(tree, "./")),
        }
        output = b"!<arch>\n"
        for name, content in members.items():
            header = f"{name:16}{self.time:<12}{0:<6}{0:<6}{100644:<8}{len(content):<10}`\n"
            output += header.encode() + content + b"\n" * (len(content) % 2)
        return output

    def image(self, name: str, tag: str, architecture: str, config: dict, tree: Tree) -> bytes:
        """An OCI image layout of one layer, with the manifest.json that Docker wants as well."""
        layout = {}

        def store(kind: str, content: bytes) -> dict:
            layout[path({"digest": digest(content)})] = content
            return {"mediaType": f"application/vnd.oci.image.{kind}", "digest": digest(content), "size": len(content)}

        def path(descriptor: dict) -> str:
            return "blobs/" + descriptor["digest"].replace(":", "/")

        files = self.tar(tree)
        platform = {"os": "linux", "architecture": architecture}
        rootfs = {"type": "layers", "diff_ids": [digest(files)]}
        layer = store("layer.v1.tar+gzip", self.gzip(files))
        settings = store("config.v1+json", encode(platform | {"config": config, "rootfs": rootfs}))
        kind = "application/vnd.oci.image.manifest.v1+json"
        manifest = {"schemaVersion": 2, "mediaType": kind, "config": settings, "layers": [layer]}
        names = {"org.opencontainers.image.ref.name": tag, "io.containerd.image.name": f"{name}:{tag}"}
        listed = store("manifest.v1+json", encode(manifest)) | {"platform": platform, "annotations": names}
        layout["oci-layout"] = encode({"imageLayoutVersion": "1.0.0"})
        layout["index.json"] = encode({"schemaVersion": 2, "manifests": [listed]})
        docker = {"Config": path(settings), "RepoTags": [f"{name}:{tag}"], "Layers": [path(layer)]}
        layout["manifest.json"] = encode([docker])
        return self.tar({name: Entry(content) for name, content in layout.items()})


def digest(content: bytes) -> str:
    return "sha256:" + hashlib.sha256(content).hexdigest()


def encode(value: object) -> bytes:
    return json.dumps(value, indent=2, sort_keys=True).encode() + b"\n"
