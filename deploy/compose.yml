# The three servers of founding.toml on one machine, for trying things: its disk is their only one. docs/install.md has the commands.
# They use the host's network, since devices call a server at the address in cluster.toml.

x-seamline: &seamline
  image: localhost/seamline
  network_mode: host
  read_only: true
  cap_drop: [ALL]

x-server: &server
  <<: *seamline
  # It exits until `found` has given it a cluster.toml.
  restart: unless-stopped
  ulimits: { nofile: 16384 }

services:
  server-1:
    <<: *server
    volumes: ["server-1:/var/lib/seamline"]
    command: server --config cluster.toml --identity server.pem --data data --log-json --admin 127.0.0.1:7481
  server-2:
    <<: *server
    volumes: ["server-2:/var/lib/seamline"]
    command: server --config cluster.toml --identity server.pem --data data --log-json --admin 127.0.0.1:7482
  server-3:
    <<: *server
    volumes: ["server-3:/var/lib/seamline"]
    command: server --config cluster.toml --identity server.pem --data data --log-json --admin 127.0.0.1:7483

  # Makes the cluster's directory, and moves each server's data-N to it. Once that is done, it does nothing.
  found:
    <<: *seamline
    volumes:
      - operator:/var/lib/seamline
      - server-1:/mnt/1
      - server-2:/mnt/2
      - server-3:/mnt/3
      - ./founding.toml:/founding.toml:ro
    entrypoint: [sh, -ec]
    command:
      - |
        [ -e .seamline/cluster.toml ] || seamline init .seamline --config /founding.toml
        for n in 1 2 3; do
          [ ! -e .seamline/data-$$n ] || mv -T .seamline/data-$$n /mnt/$$n/data
          [ -e /mnt/$$n/server.pem ] || cp .seamline/server-$$n.pem /mnt/$$n/server.pem
          [ -e /mnt/$$n/cluster.toml ] || cp .seamline/cluster.toml /mnt/$$n/
        done

  # For commands, as in `compose run --rm operator status`.
  operator:
    <<: *seamline
    # A first process gets no signal that it does not catch, and commands with nothing to clean up catch none.
    init: true
    tmpfs: [/tmp]
    volumes: ["operator:/var/lib/seamline"]
    command: --version

volumes:
  operator:
  server-1:
  server-2:
  server-3:
