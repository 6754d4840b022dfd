# From the repository's root: docker build --file deploy/docker/Dockerfile --tag gridsum .
FROM rust:1.95-bookworm AS build
WORKDIR /src
COPY . .
RUN --mount=type=cache,target=/usr/local/cargo/registry --mount=type=cache,target=/src/target \
    cargo build --release --locked --package gridsum && cp target/release/gridsum /gridsum

FROM debian:bookworm-slim
RUN apt-get update && apt-get install --yes --no-install-recommends ca-certificates curl \
    && rm -rf /var/lib/apt/lists/* \
    && useradd --system --uid 7100 --user-group gridsum \
    && install --directory --owner gridsum --group gridsum --mode 0700 /var/lib/gridsum
COPY --from=build /gridsum /usr/bin/gridsum
USER 7100:7100
VOLUME /var/lib/gridsum
EXPOSE 7100 7100/udp 7200
HEALTHCHECK CMD ["curl", "--fail", "--silent", "http://127.0.0.1:7390/healthz"]
ENTRYPOINT ["gridsum"]
CMD ["node", "--config", "/etc/gridsum/node.toml"]
