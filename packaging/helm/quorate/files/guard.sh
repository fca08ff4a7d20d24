#!/bin/sh
# Usage: guard.sh ADDRESS COUNT
# Fails unless the cluster can do without every pod but the first COUNT.
set -eu

refuse() {
  printf '%s\n' "$@" "Helm leaves a stopped rollback pending. End it with a rollback to the deployed revision." >&2
  exit 1
}

# The tool exits with 3 if the cluster has a problem, which the change may be meant to mend.
status=$(quorate status "$1" --json) || [ $? = 3 ] || status={}
# A pod that is new, has just restarted or is cut off may not know every node.
printf %s "$status" | jq -e '
  (.nodes | length > 0) and [.shards[].in_sync[]?] - [.nodes[].id] == [] and all(.problems[]; .kind != "isolated")' >/dev/null ||
  refuse "The cluster cannot say which nodes it needs. Try again, or give helm --no-hooks to go on anyway."
needed=$(printf %s "$status" | jq -r --argjson count "$2" '
  [.shards[].in_sync[]?] as $in_sync
  | .nodes[]
  | select((.address | capture("-node-(?<number>[0-9]+)[.]").number | tonumber) >= $count)
  | select(IN(.id; $in_sync[]) or (.failed or (.draining and .shard == null and (.seat | not)) | not))
  | .address')
[ -z "$needed" ] || refuse "This change would remove nodes that have not been drained:" "$needed"
