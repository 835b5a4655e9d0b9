#!/usr/bin/env bash
# Times what users wait for besides a burst, through the command line and HTTP, on a
# temporary local cluster. Run it as root from the checkout, after building bin/burst.
set -euo pipefail
burst="$PWD/bin/burst" examples="$PWD/examples"
work=$(mktemp -d)
trap '"$burst" cluster down --dir "$work/cluster" >/dev/null; rm -rf "$work"' EXIT
cd "$work"

# time_command LABEL COMMAND... also prints new_bytes if the command reports it.
time_command() {
  local start=${EPOCHREALTIME/./}
  "${@:2}" >output
  echo "$1: $(((${EPOCHREALTIME/./} - start) / 1000)) ms$(sed -n 's/.*"new_bytes": \([0-9]*\).*/, \1 new bytes/p' output)"
}

# time_requests LABEL COUNT FUNCTION EVENT_FILE sends the requests in turn on one connection.
time_requests() {
  curl -sS --fail -H "Authorization: Bearer $BURST_TOKEN" -H Expect: --data-binary "@$4" -w '%{stderr}%{time_total}\n' \
    "$BURST_ENDPOINT/v1/functions/$3/invocations?wait=30s&repeat=[1-$2]" 2>seconds >/dev/null
  sort -n seconds | awk -v label="$1" '{ ms[NR] = $1 * 1000 }
    END { printf "%s: p50 %.2f ms, p99 %.2f ms\n", label, ms[int(NR * 0.5)], ms[int(NR * 0.99)] }'
}

deploy_python() { "$burst" deploy "$1" "$1" --runtime python --handler app.handler --json; }
read_cluster() { python3 -c "import json; print(json.load(open('cluster/cluster.json'))$1)"; }

time_command "cluster up, 4 hosts" "$burst" cluster up --dir cluster --hosts 4 --detach
BURST_ENDPOINT=$(read_cluster "['gateways'][0]") BURST_TOKEN=$(read_cluster "['token']")
export BURST_ENDPOINT BURST_TOKEN

mkdir echo node large
echo 'def handler(event, context): return event' | tee echo/app.py >large/app.py
echo 'exports.handler = async (event) => event;' >node/index.js
time_command "deploy, small Python" deploy_python echo
time_command "deploy, small Node.js" "$burst" deploy node node --runtime nodejs --handler index.handler --json

cp -r "$examples/seat-hold" .
time_command "initialization alone, 300 MB" python3 seat-hold/app.py
time_command "deploy, 300 MB" deploy_python seat-hold
echo 'REVISION = 2' >>seat-hold/app.py
time_command "redeploy, one line changed" deploy_python seat-hold

echo '{"seat": 12}' >small.json
python3 -c 'import json, os; print(json.dumps(os.urandom(3_000_000).hex()))' >large.json
time_requests "reused sandbox, Python" 1000 echo small.json
time_requests "reused sandbox, Node.js" 1000 node small.json
time_requests "6 MB event and result" 20 echo large.json

head -c 1G /dev/urandom >large/data
time_command "deploy, 1 GiB package" deploy_python large
