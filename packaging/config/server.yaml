# Options of hopscope-server.service. Any flag of `hopscope server --help` may be a key.
# Every node can have the same file.
listen: ":7400"

# Every voter, this one included. Without it, this node starts a cluster of its own.
#peers: ["hop1:7400", "hop2:7400", "hop3:7400", "hop4:7400", "hop5:7400"]

#alertmanager: ["http://alertmanager1:9093", "http://alertmanager2:9093"]
#webhook: ["https://hooks.example.net/hopscope"]
#page-url: https://hopscope.example.net
#retain: 24h
#keep-history: 864h
#remote-write: http://prometheus:9090/api/v1/write
