# The image of nodes, proxies and the command line. docs/operations/containers.md describes its use.

FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo build --profile dist --locked --bin zonemeta && strip target/dist/zonemeta

FROM debian:bookworm-slim
# A backup to S3 verifies its server.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /source/target/dist/zonemeta /usr/local/bin/
USER 7400:7400
EXPOSE 7400/tcp 7400/udp 7401/tcp 7402/tcp
ENTRYPOINT ["zonemeta"]
