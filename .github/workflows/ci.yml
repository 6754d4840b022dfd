name: CI
on:
  push:
    branches: [main]
  pull_request:
  workflow_call:
permissions:
  contents: read

jobs:
  test:
    runs-on: ubuntu-24.04
    timeout-minutes: 120
    strategy:
      fail-fast: false
      matrix:
        stage: [lints, tests, firmware, proofs]
    container:
      image: rust:1.95.0-bookworm
      # The tests of the packages make namespaces and mounts.
      options: --privileged
    steps:
      - uses: actions/checkout@v4
      - run: git config --global --add safe.directory "$PWD"
      - run: rustup component add clippy rustfmt
      - uses: actions/cache@v4
        with:
          path: |
            /usr/local/cargo/registry
            target
          key: ${{ matrix.stage }}-${{ hashFiles('Cargo.lock', 'Cargo.toml') }}
      - run: .ci/run ${{ matrix.stage }}
