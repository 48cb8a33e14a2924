#!/usr/bin/env bash
# Plays a change of stakes and an outage on a network with 12 approved relays, and shows who then has any instruction.
# usage: scripts/approved-relays.sh [VALIDATORS [RATE]], after make build. 500 validators need about 32 cores.
set -euo pipefail
validators=${1:-500} rate=${2:-3000} lab=$PWD/bin/tidelab
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cd "$work"

# The approved hold 78%, and the four largest of them 30%. Validator 12 is a broker, and larger than the other eight.
small=$((1500000 / (validators - 13)))
{
  printf '%s\n' 749000 749000 749000 749000 600000 600000 600000 600000 600000 600000 600000 600000 700000
  for ((i = 13; i < validators; i++)); do echo $small; done
} > stakes
"$lab" workload --out workload --stake stakes --rate "$rate" --duration 70s --scenario healthy > /dev/null
cat > workload/faults.json << END
[{"at_ms": 2000, "action": "set_stake", "validators": [12, 13], "stakes": [$small, 700000]},
 {"at_ms": 35000, "action": "kill", "validators": [0, 1, 2, 3]},
 {"at_ms": 55000, "action": "restart", "validators": [0, 1, 2, 3]}]
END
"$lab" bench --workload workload --out results --data network --approved-relays "$(seq -s , 0 11)" | grep -E '^(rows|wait|promises|audit|at |epoch)' | cut -c 1-170

bond=$(grep -m 1 -oE '\b[A-Z]{2}[A-Z0-9]{9}[0-9]\b' workload/transfers.csv)
echo "validators whose disk or log has $bond:" $(grep -rlaF "$bond" network/validators | cut -d / -f 3 | sort -nu)
echo "validators that ever had a ledger node:" $(grep -l process=ledger network/validators/*/log | cut -d / -f 3 | sort -n)
python3 -c 'import json; c = json.load(open("results/report.json"))["costs"]
print("bytes a second that the busiest leaf got:", {k: v["max"] for k, v in c["leaves"]["received_bytes_per_s"].items()})
print("cores of the busiest relay:", c["relays"]["cores"]["max"])'
