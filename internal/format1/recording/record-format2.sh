#!/usr/bin/env bash
# How format2.tar.gz was made, with the program of commit 13152dee and its example messages:
#   record-format2.sh PROGRAM EXAMPLES format2.tar.gz
# Never record it again: that would hide what it is there to catch.
#
# The repo is held once it has opened, so that it and its claim stay open until the test releases it, at any later date.
set -euo pipefail
program=$(realpath "$1") examples=$(realpath "$2") archive=$(realpath -m "$3")
work=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$work"' EXIT
mkdir "$work"/{devnet,proofs}
cd "$work/devnet"
"$program" devnet --data . --validators 4 --observers 1 --block-interval 250ms --round-trips 0s --day-change "$(date -ud '+90 seconds' +%H:%M)" \
  --parameter checkpoint_interval=128 </dev/null >/dev/null 2>&1 &
devnet=$!
until "$program" status 2>/dev/null | grep -q healthy; do sleep 1; done
"$program" iso20022 gateway ../gateway --key members/1.key 2>/dev/null >&2 &
gateway=$!

# as KEY REF COMMAND... keeps the receipt, whatever its outcome.
as() {
  "$program" "${@:3}" --key "members/$1.key" --ref "$2" --receipt "../proofs/$2.json" >/dev/null || test -s "../proofs/$2.json"
}
bond=(--isin XS0000000017)
trade=("${bond[@]}" --currency USD --amount 497.50)
far=(--settlement-date 2999-01-07 --no-wait)
both=(--key members/3.key --from 2/1 --to 3/1)

as 2 paid pay --from 2/1 --to 3/1 --currency USD --amount 1.00
closes=$(date -ud '+110 seconds' +%FT%TZ)
as 2 repo transfer "${both[@]}" "${trade[@]}" --quantity 500 --closing-due "$closes" --closing-amount 498.00 --no-wait
as 2 repo-held hold --target repo
as 1 coupon coupon --from 1/1 "${bond[@]}" --currency USD --amount 0.01 --per 100 --record-date "$(jq -r .business_date ../proofs/repo-held.json)"
as 2 first transfer "${both[@]}" "${trade[@]}" --quantity 5 "${far[@]}"
as 2 second transfer "${both[@]}" "${trade[@]}" --quantity 6 --with first "${far[@]}"
as 2 unmatched deliver --from 2/1 --to 3/1 "${trade[@]}" --quantity 2 "${far[@]}"
as 2 user user add --name anna --role read --public-key "$("$program" keygen user --plain --member 2 --out members/anna.key)"
sed 's/2026-12-3./2999-01-07/' "$examples/deliver.sese.023.xml" >../gateway/inbox/1
mv ../gateway/inbox/1{,.xml}
until ls ../gateway/outbox/*.1.xml >/dev/null 2>&1; do sleep 0.2; done
kill -KILL $gateway

# All that follows comes after the last checkpoint. The coupon raises no claim in version 2, and would in version 3.
checkpoints() { ls validators/0/ledger/checkpoints; }
before=$(checkpoints)
while [ "$(checkpoints)" = "$before" ]; do sleep 0.1; done
as 1 undated-coupon coupon --from 1/1 "${bond[@]}" --currency USD --amount 0.01 --per 100
as 2 last transfer --from 2/1 --to 3/1 "${bond[@]}" --quantity 11
"$program" trades --key members/2.key >&2
kill -KILL $devnet
wait
sleep 2
"$program" verify --quiet ../proofs/*
cd ..
find devnet -name '*log' -not -path '*/signing/*' -delete
tar --create --gzip --owner 0 --group 0 --file "$archive" devnet gateway proofs
