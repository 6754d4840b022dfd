"""Documents point only at things that exist: links, headings, files and tests."""

import os
import re
from functools import cache
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
UNTRACKED = {"target", "dist", "node_modules", "__pycache__", "vendor"}


def files(suffix):
    for folder, subfolders, names in os.walk(ROOT):
        subfolders[:] = [name for name in subfolders if name not in UNTRACKED and not name.startswith(".")]
        yield from (Path(folder, name) for name in names if name.endswith(suffix))


DOCUMENTS = sorted(files(".md"))
# The journal and the changelog tell of the past, so they may name files and tests that are gone.
GUIDES = [path for path in DOCUMENTS if ROOT / "journal" not in path.parents and path.name != "CHANGELOG.md"]
README = (ROOT / "README.md").read_text()
KNOWN_ISSUES = README.split("\n## Known issues\n")[1].split("\n## ")[0]


def prose(document):
    return re.sub(r"^```.*?^```", "", document.read_text(), flags=re.MULTILINE | re.DOTALL)


def found(pattern, documents):
    hits = [(path, hit) for path in documents for hit in re.findall(pattern, prose(path))]
    assert hits, "the pattern no longer finds anything to check"
    return hits


@cache
def anchors(document):
    """As GitHub makes them from the headings."""
    headings = re.findall(r"^#+ (.*)", prose(document), flags=re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings}


def leads_somewhere(document, link):
    name, _, anchor = link.partition("#")
    target = document.parent / name if name else document
    return target.exists() and (not anchor or anchor in anchors(target))


def assert_none(wrong):
    assert not wrong, "\n".join(f"{path.relative_to(ROOT)}: {what}" for path, what in wrong)


def test_every_link_leads_to_a_file_and_a_heading():
    # The forge itself serves what lies under ../../security.
    links = found(r"\]\((?![a-z]+:|\.\./\.\./security/)([^)\s]+)\)", DOCUMENTS)
    assert_none([(path, link) for path, link in links if not leads_somewhere(path, link)])


def test_every_path_that_a_guide_names_exists():
    names = found(r"`((?:crates|deploy|docs|examples|experiments|firmware|fuzz|scripts|tests)/[\w./-]*)[` ]", GUIDES)
    assert_none([(path, name) for path, name in names if not (ROOT / name).exists()])
    sources = [path.as_posix() for path in files(".rs")]
    names = found(r"`([\w/-]+\.rs)`", GUIDES)
    assert_none([(path, name) for path, name in names if not any(it.endswith(f"/{name}") for it in sources)])


def test_every_test_that_a_guide_names_exists():
    """Five words in snake case are taken for a test, unless they name a metric. Among the promises, two are."""
    sources = (path.read_text() for suffix in (".rs", ".py") for path in files(suffix))
    functions = {name for source in sources for name in re.findall(r"\b(?:fn|def) (\w+)", source)}
    names = found(r"`(?!gridsum_)([a-z0-9]+(?:_[a-z0-9]+){4,}…?)`", GUIDES)
    names += found(r"`(?!net_wh`)([a-z0-9]+(?:_[a-z0-9]+)+…?)`", [ROOT / "tests/promises/LIST.md"])

    def exists(name):
        return any(it.startswith(name[:-1]) for it in functions) if name.endswith("…") else name in functions

    assert_none([(path, name) for path, name in names if not exists(name)])


def test_every_page_is_in_its_folders_index():
    for folder in (ROOT / "docs", ROOT / "journal", ROOT / "journal/bugs"):
        index = folder / "README.md"
        pages = [page.name for page in folder.glob("*.md") if page != index]
        assert_none([(index, page) for page in pages if f"]({page}" not in index.read_text()])


def test_the_architecture_names_every_crate_and_no_other():
    crates = prose(ROOT / "docs/architecture.md").split("## The crates")[1].split("\n## ")[0]
    named = re.findall(r"^\|[a-z ]*\| `([\w-]+)` \|", crates, flags=re.MULTILINE)
    assert sorted(named) == sorted(manifest.parent.name for manifest in ROOT.glob("crates/*/*/Cargo.toml"))


def bugs(state):
    states = {
        path.stem.removeprefix("bug-"): re.search(r"^\*\*(Fixed|Open|A limit)\.\*\*", path.read_text(), re.MULTILINE)
        for path in ROOT.glob("journal/bugs/bug-*.md")
    }
    assert [name for name, said in states.items() if not said] == []
    return {name for name, said in states.items() if said[1] == state}


def marked(pattern):
    sources = "".join(path.read_text() for suffix in (".rs", ".py") for path in files(suffix))
    return set(re.findall(pattern, sources))


def linked_bugs(text):
    return set(re.findall(r"/bug-([\w-]+)\.md\)", text))


def test_each_open_bug_is_listed_and_has_an_expected_failure_and_no_other_has():
    assert linked_bugs(KNOWN_ISSUES) == bugs("Open")
    assert marked(r'(?:should_panic\(expected = "known issue: |known_issue\(")([a-z0-9-]+)') == bugs("Open")


def test_each_bug_that_became_a_limit_is_on_that_page_and_has_a_test_that_pins_it():
    assert bugs("A limit") <= linked_bugs((ROOT / "docs/limits.md").read_text())
    assert bugs("A limit") <= marked(r"Pins a limit: journal/bugs/bug-([a-z0-9-]+)\.md")


def test_the_index_of_bugs_has_each_under_its_state():
    index = (ROOT / "journal/bugs/README.md").read_text()
    for heading, state in [("Open", "Open"), ("Limits", "A limit"), ("Fixed", "Fixed")]:
        sections = re.findall(rf"^### {heading}\n(.*?)(?=^#|\Z)", index, flags=re.MULTILINE | re.DOTALL)
        assert set(re.findall(r"\(bug-([\w-]+)\.md\)", "".join(sections))) == bugs(state)


def test_the_readme_and_the_manual_are_short():
    assert len(README.replace(KNOWN_ISSUES, "").split()) < 1_000
    assert sum(len(page.read_text().split()) for page in ROOT.glob("docs/*.md")) <= 59_000


def test_the_guides_name_tokens_by_key():
    """A number stands for a member of the gateway's own committee file, who may have been replaced."""
    names = {name for page in ROOT.glob("docs/*.md") for name in re.findall(r'(\w+) = "token"', page.read_text())}
    assert names == {"KEY"}
