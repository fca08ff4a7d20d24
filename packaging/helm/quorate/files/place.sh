#!/bin/sh
# Writes a node's host, zone and rack as a file of settings. A missing label is an error, since copies that are
# placed without it could all be in one zone.
set -eu

# A host's label has 64 characters at most.
host=$MACHINE
[ ${#host} -le 64 ] || host=$(printf '%.47s-%.16s' "$host" "$(echo "$host" | sha256sum)")
echo "host $host" >/run/place/node.conf

if [ "$LABELS_FROM" = machine ]; then
  case $KUBERNETES_SERVICE_HOST in
    *:*) api="[$KUBERNETES_SERVICE_HOST]" ;;
    *) api=$KUBERNETES_SERVICE_HOST ;;
  esac
  record=$(echo "Authorization: Bearer $(cat /run/api/token)" |
    curl --silent --show-error --fail --max-time 10 --retry 5 --retry-all-errors --header @- \
      --cacert /run/api/ca.crt "https://$api:$KUBERNETES_SERVICE_PORT/api/v1/nodes/$MACHINE")
fi

# Usage: add SETTING LABEL VALUE-ON-THE-POD
add() {
  [ -n "$2" ] || return 0
  value=$3
  [ "$LABELS_FROM" = pod ] || value=$(printf %s "$record" | jq -r --arg name "$2" '.metadata.labels[$name] // ""')
  if [ -z "$value" ]; then
    echo "On $MACHINE, the $LABELS_FROM has no label $2. Add it, or change the chart's topology values." >&2
    exit 1
  fi
  echo "$1 $value" >>/run/place/node.conf
}
add zone "${ZONE_LABEL:-}" "${ZONE:-}"
add rack "${RACK_LABEL:-}" "${RACK:-}"
