#!/bin/bash
# Plays every kind of fault with each setting of ack-after, side by side. Needs root.
#   all.sh [SECONDS] [options of audit.py]
set -u
seconds=${1:-270} folder=$(mktemp -d -t quorate-audit-XXXXXX) failed=0
PATH=$PATH:$(realpath "$(dirname "$0")/../..")/build-servers/usr/bin # where `make test` puts redis-server
for setting in memory disk; do
  "$(dirname "$0")/audit.py" machines --dir "$folder/$setting" --duration "$seconds" \
    --set ack-after=$setting --set compact-after=1mb "${@:2}" >"$folder/$setting.log" 2>&1 &
done
for job in $(jobs -p); do
  wait "$job" || failed=1
done
tail -n 2 "$folder"/*.log
if ((failed)); then echo "FAILED: the evidence is in $folder"; else rm -r "$folder"; fi
exit $failed
