# Build it in the root of the repository: docker build --file deploy/containers/Dockerfile --tag quorate:0.5.0 .
# docs/operating/containers.md is the guide.

FROM rust:1.95-bookworm AS build
RUN apt-get update && apt-get install --yes --no-install-recommends python3-venv
WORKDIR /source
COPY . .
RUN cargo install --locked --path crates/quorate --no-default-features --root /output
RUN mkdir /output/lib && scripts/install-crypto-mb /output/lib

FROM debian:bookworm-slim
RUN apt-get update && apt-get install --yes --no-install-recommends ca-certificates libssl3 && rm -r /var/lib/apt/lists
COPY --from=build /output/bin/ /usr/local/bin/
COPY --from=build /output/lib/ /usr/local/lib/
RUN ldconfig
USER 7400:7400
ENV QUORATE_LOG_FORMAT=json
ENTRYPOINT ["quorate"]
CMD ["executor", "--config", "/etc/quorate/executor.toml"]
