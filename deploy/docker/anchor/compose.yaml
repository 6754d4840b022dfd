# An operator's anchor, for another machine than its node's. ./anchor.key is a copy of the node's, which user 7100 owns.
# See "The anchor" in docs/operating.md.
name: gridsum-anchor

services:
  anchor:
    image: localhost/gridsum:0.3.0
    restart: always
    command: [anchor, --key-file, /etc/gridsum/anchor.key, --data-dir, /var/lib/gridsum/anchor]
    environment:
      GRIDSUM_LOG_JSON: "true"
    network_mode: host
    volumes:
      - ./anchor.key:/etc/gridsum/anchor.key:ro
      - state:/var/lib/gridsum
    read_only: true
    cap_drop: [ALL]
    security_opt: ["no-new-privileges:true"]

volumes:
  state:
