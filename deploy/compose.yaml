# Three nodes for development, with no security. See docs/containers.md.
# Run `init` once. It has a profile so that no later start founds a second cluster on empty volumes.
# Untested under Compose: a test runs each node's command as a plain process.
name: kore

x-node: &node
  build:
    context: ..
    dockerfile: Containerfile
  restart: on-failure
  stop_grace_period: 30s
  healthcheck:
    test: [CMD, kore, table, list]
    interval: 5s
    timeout: 10s
    start_period: 60s

services:
  kore-1:
    <<: *node
    command:
      - serve
      - --listen=0.0.0.0:7420
      - --advertise=kore-1:7420
      - --seeds=kore-1:7420,kore-2:7420,kore-3:7420
      - --data-dir=/var/lib/kore/data
      - --partitions=16
      - --insecure
    volumes: ["kore-1:/var/lib/kore", "flush-records:/dev/shm"]
    ports: ["127.0.0.1:7480:7480"]

  kore-2:
    <<: *node
    command:
      - serve
      - --listen=0.0.0.0:7420
      - --advertise=kore-2:7420
      - --seeds=kore-1:7420,kore-2:7420,kore-3:7420
      - --data-dir=/var/lib/kore/data
      - --partitions=16
      - --insecure
    volumes: ["kore-2:/var/lib/kore", "flush-records:/dev/shm"]
    ports: ["127.0.0.1:7481:7480"]

  kore-3:
    <<: *node
    command:
      - serve
      - --listen=0.0.0.0:7420
      - --advertise=kore-3:7420
      - --seeds=kore-1:7420,kore-2:7420,kore-3:7420
      - --data-dir=/var/lib/kore/data
      - --partitions=16
      - --insecure
    volumes: ["kore-3:/var/lib/kore", "flush-records:/dev/shm"]
    ports: ["127.0.0.1:7482:7480"]

  init:
    profiles: [init]
    build: { context: .., dockerfile: Containerfile }
    depends_on: [kore-1, kore-2, kore-3]
    command: [cluster, init, "--servers=kore-1:7420", --timeout=60s]

volumes:
  kore-1:
  kore-2:
  kore-3:
  # A container's own /dev/shm ends with it. This one lasts while any node runs, so a node that
  # restarts need not wait for one that is down.
  flush-records:
    driver_opts: { type: tmpfs, device: tmpfs, o: "size=16m,mode=1777" }
