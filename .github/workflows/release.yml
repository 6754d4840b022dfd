name: Release
on:
  push:
    tags: ["v*"]
permissions:
  contents: read

jobs:
  ci:
    uses: ./.github/workflows/ci.yml

  build:
    runs-on: ubuntu-24.04
    container: rust:1.95.0-bookworm
    steps:
      - uses: actions/checkout@v4
      - run: git config --global --add safe.directory "$PWD"
      - run: scripts/package
      - name: The tag is the version
        run: test -f "dist/gridsum-${GITHUB_REF_NAME#v}.cdx.json"
      - uses: actions/upload-artifact@v4
        with: {name: dist, path: dist}

  reproduce:
    needs: build
    runs-on: ubuntu-24.04
    container: rust:1.95.0-bookworm
    steps:
      - uses: actions/checkout@v4
      - run: git config --global --add safe.directory '*'
      - uses: actions/download-artifact@v4
        with: {name: dist, path: dist}
      - run: scripts/reproduce

  install:
    needs: build
    runs-on: ubuntu-24.04
    container:
      image: rust:1.95.0-bookworm
      options: --privileged
    steps:
      - uses: actions/checkout@v4
      - uses: actions/download-artifact@v4
        with: {name: dist, path: dist}
      - run: scripts/install-packages gh iproute2 man-db procps systemd
      - name: Fetch the last release, if there is one
        env:
          GH_TOKEN: ${{ github.token }}
          GH_REPO: ${{ github.repository }}
        run: |
          releases=$(gh release list --exclude-drafts --limit 1)
          if [ -n "$releases" ]; then
            gh release download --dir previous
            echo "GRIDSUM_PREVIOUS=$PWD/previous" >>"$GITHUB_ENV"
          fi
      - run: GRIDSUM_DIST=$PWD/dist "$(scripts/install-python)/bin/pytest" -rs tests/packages

  publish:
    needs: [ci, reproduce, install]
    runs-on: ubuntu-24.04
    permissions:
      contents: write
      id-token: write
      attestations: write
    env:
      GH_TOKEN: ${{ github.token }}
    steps:
      - uses: actions/checkout@v4
      - name: Private vulnerability reporting is on, as SECURITY.md says
        run: test "$(gh api "repos/$GITHUB_REPOSITORY/private-vulnerability-reporting" --jq .enabled)" = true
      - uses: actions/download-artifact@v4
        with: {name: dist, path: dist}
      - uses: actions/attest-build-provenance@v2
        with: {subject-checksums: dist/SHA256SUMS}
      - run: |
          awk -v version="${GITHUB_REF_NAME#v}" '/^## / { wanted = $2 == version; next } wanted' CHANGELOG.md >notes.md
          gh release create "$GITHUB_REF_NAME" --draft --verify-tag --notes-file notes.md dist/*
