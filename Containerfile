# Untested: no test builds this image. docs/containers.md says how to use it.
FROM rust:1-bookworm AS build
WORKDIR /src
COPY . .
RUN cargo xtask dist && strip target/dist/kore

FROM debian:bookworm-slim
# S3's endpoints are verified against the system's authorities.
RUN apt-get update && apt-get install -y --no-install-recommends ca-certificates && rm -rf /var/lib/apt/lists/*
RUN useradd --system --uid 10001 kore && install -d -o kore -m 700 /var/lib/kore
COPY --from=build /src/target/dist/kore /usr/local/bin/kore
USER 10001
WORKDIR /var/lib/kore
VOLUME /var/lib/kore
# Native clients and peers, Kafka, and HTTP.
EXPOSE 7420 9092 7480
ENTRYPOINT ["kore"]
CMD ["--help"]
