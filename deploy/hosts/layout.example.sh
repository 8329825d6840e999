# shellcheck shell=bash disable=SC2034
# A layout file for start-host and bench-host: the cluster on which docs/performance.md measures the main workload. A host may have several roles.

# The files of 'trimfan credentials generate'. A host needs only its roles' files.
secrets=/etc/trimfan

registry_hosts=(registry{0..2})
root_hosts=(root{0..1})

# Hosts that run no node, and only need cluster.yaml. They are the drivers of bench-host.
client_hosts=(driver0)

# The voters of the feature store. Every three are a shard. This list must not change after the first start.
store_hosts=(store{0..2})
# Listeners add read capacity, and take the shards in rotation. Add new ones at the end.
store_listener_hosts=()
# The URI of another store, which the roots then use instead.
feature_store=

# They stream the candidates' rows to roots and leaves, and each holds all of them in memory. One is active, and any other can take over.
publisher_hosts=(publisher{0..1})

leaf_hosts=(leaf{0..39})
leaves_per_host=2
partition_count=40
# With true, the pool assigns the leaves to the partitions by load. Stop the leaves before you change this, since their IDs change.
leaf_pool=false

# Each host's availability zone, such as ([registry0]=a [store0]=a [store1]=b [root0]=a). The registry's members and each shard's voters
# then need different zones, unless allow_shared_zone is true.
host_zones=()
allow_shared_zone=false

# Further options of 'trimfan store', 'trimfan publisher', 'trimfan root' and 'trimfan leaf'.
store_options=()
publisher_options=()
root_options=()
leaf_options=()

# For bench-host only: the workload whose rows it loads, and where the first driver writes the reports.
workload=/opt/trimfan/workloads/wanderpost.json
report_directory=/var/log/trimfan
