# docs/kubernetes.md explains these values.

image:
  repository: quorate
  tag: "" # If empty, the chart's version.
  pullPolicy: IfNotPresent
  pullSecrets: []

# The chart runs shards * (replicas + 1) + spares nodes.
shards: 3
replicas: 2
spares: 3
# An upgrade may remove nodes only if this is the number of nodes that will be left.
shrinkTo: 0

auth:
  # A Secret with the keys `password` and `cluster-secret`. If empty, the chart makes one.
  secret: ""
  # A Secret with the key `users.acl`, for further users.
  usersSecret: ""

tls:
  # A Secret with the keys `tls.crt`, `tls.key` and `ca.crt`. If empty, traffic is not encrypted.
  secret: ""
  # Whether the clients of nodes and gateways must show a certificate.
  clientCertificates: false

topology:
  # Where a node learns its zone and rack: from the labels of its `machine`, from those of its `pod`, or `nowhere`.
  from: machine
  zoneLabel: topology.kubernetes.io/zone
  rackLabel: ""

clusterDomain: cluster.local
# The address on which pods listen. It is "::" for IPv6.
bind: 0.0.0.0

nodes:
  cpu: 1 # A request. There is no limit, since a node that is throttled looks sick.
  memory: 2Gi # The request and the limit. A node chooses its `maxmemory` by it.
  disk: 8Gi # At least four times `maxmemory`.
  storageClass: ""
  # A node that its shard needs keeps serving on SIGTERM, so this must be long enough for a full copy.
  graceSeconds: 900
  # With OnDelete, an upgrade restarts no node until you delete its pod.
  updateStrategy: RollingUpdate
  # Further settings of docs/configuration.md, such as `node-timeout: 800ms`.
  settings: {}
  labels: {}
  annotations: {}
  nodeSelector: {}
  affinity: {}
  tolerations: []
  priorityClassName: ""

gateways:
  count: 3
  cpu: 1
  memory: 2Gi # The request and the limit. The gateway keeps to nine tenths of it.
  # Further options of docs/gateway.md, such as `hold-time: 5`.
  settings: {}
  labels: {}
  annotations: {}
  nodeSelector: {}
  affinity: {}
  tolerations: []
  priorityClassName: ""
