#!/bin/bash
# Starts one machine's nodes of a cluster that `audit.py observe` will judge. Run it again after a power cut.
#   boot.sh FOLDER LOGS gone|left "PORT..." [options of `quorate node`]
# With `gone` the rings are deleted first, as a reboot would do.
set -eu
folder=$1 logs=$2 rings=$3 ports=$4
shift 4
for port in $ports; do
  ring_folder=/dev/shm/audit-$port
  [[ $rings == left ]] || rm -rf "$ring_folder"
  mkdir -p "$ring_folder"
  "${QUORATE:-quorate}" node --dir "$folder/$port" --port "$port" --ring-folder "$ring_folder" "$@" \
    >>"$logs/$port.log" 2>&1 &
done
