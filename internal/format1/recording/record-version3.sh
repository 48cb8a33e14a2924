#!/usr/bin/env bash
# How version3.tar.gz was made, with the program of commit 76608ced, its example messages, and SeaweedFS:
#   record-version3.sh PROGRAM PREPARER EXAMPLES version3.tar.gz
# Never record it again: that would hide what it is there to catch.
#
# PREPARER is that commit's program too, but with 32 for the heights in bucket.StandardLimits. It only runs `bucket init`.
# Validator 0 has its ledger node on another machine, and a standby. Validator 1 has a bucket. The repo is held once it has
# opened, so that it and its claim stay open until the test releases it. Everything is killed while the settlement clock is behind.
set -euo pipefail
program=$(realpath "$1") preparer=$(realpath "$2") examples=$(realpath "$3") archive=$(realpath -m "$4")
work=$(mktemp -d)
trap 'kill -KILL $(jobs -p) 2>/dev/null || true; wait; rm -rf "$work"' EXIT
export HOME=$work/desk AWS_ACCESS_KEY_ID=recording AWS_SECRET_ACCESS_KEY=only-for-a-test
unset XDG_CACHE_HOME XDG_CONFIG_HOME
mkdir "$work"/{desk,devnet,store,bucket,proofs,drafts,books}
cd "$work/store"
jq -n '{identities: [{name: "test", credentials: [{accessKey: env.AWS_ACCESS_KEY_ID, secretKey: env.AWS_SECRET_ACCESS_KEY}], actions: ["Admin"]}]}' >s3.json
HOME=$PWD weed server -dir=. -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false -master.peers=none -master.volumeSizeLimitMB=64 \
  -s3 -s3.config=s3.json -s3.ip.bind=127.0.0.1 -s3.port.iceberg=0 -s3.localSocket=s3.socket -filer.localSocket=filer.socket >log 2>&1 &
store=http://127.0.0.1:8333
s3() { curl --silent --fail --aws-sigv4 aws:amz:us-east-1:s3 --user "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" -H 'x-amz-content-sha256: UNSIGNED-PAYLOAD' "$store/history$1" "${@:2}"; }
until s3 "" -X PUT; do sleep 1; done

cd "$work/devnet"
"$program" devnet --data . --validators 4 --observers 1 --block-interval 1s --round-trips 0s --day-change "$(date -ud '+150 seconds' +%H:%M)" \
  --parameter checkpoint_interval=32 </dev/null >/dev/null 2>&1 &
await() { until "$program" status --json 2>/dev/null | jq -e "$1" | grep -q true; do sleep 0.05; done; }
await '.voting'
kill $!
wait $! || true
sed -i "s|$PWD|../..|" {validators,observers}/*/config.toml
sed -i "s|^endpoint = .*|endpoint = \"$store\"|; s|^name = .*|name = \"history\"|" validators/1/config.toml
until "$preparer" bucket init --home validators/1 --recovery-key ../recovery.txt; do sleep 1; done # A new store is slow at first.
"$program" keygen link --out validators/0/link.key
sed -i 's|^link = .*|link = "127.0.0.1:10600"|; s|^link_key = .*|link_key = "link.key"|' validators/0/config.toml
mkdir -p machines/{first,standby}
for machine in machines/*; do cp validators/0/{config.toml,link.key} "$machine"; done
mv validators/0/ledger machines/first
sed -i 's|:10600|:10610|; s|:1040\([134]\)|:1061\1|' machines/standby/config.toml
sed -i 's|^standby = .*|standby = "127.0.0.1:10610"|; s|:1040\([134]\)|:1060\1|' validators/0/config.toml
nodes=()
start() {
  setsid "$program" "$@" >>../store/nodes.log 2>&1 &
  nodes+=("-$!")
}
trap 'kill -KILL -- "${nodes[@]}" $(jobs -p) 2>/dev/null || true; wait; rm -rf "$work"' EXIT
for home in machines/*; do start ledger-node --home "$home"; done
for home in validators/* observers/*; do start node --home "$home"; done
until "$program" status 2>/dev/null | grep -q healthy; do sleep 1; done
start iso20022 gateway ../gateway --key members/1.key

# as KEY REF COMMAND... keeps the receipt, whatever its outcome.
as() {
  "$program" "${@:3}" --key "members/$1.key" --ref "$2" --receipt "../proofs/$2.json" >/dev/null || test -s "../proofs/$2.json"
}
bond=(--isin XS0000000017)
trade=("${bond[@]}" --currency USD --amount 497.50)
far=(--settlement-date 2999-01-07 --no-wait)
both=(--key members/3.key --from 2/1 --to 3/1)

as 2 paid pay --from 2/1 --to 3/1 --currency USD --amount 1.00
as 2 repo transfer "${both[@]}" "${trade[@]}" --quantity 500 --closing-due "$(date -ud '+170 seconds' +%FT%TZ)" --closing-amount 498.00 --no-wait
as 2 repo-held hold --target repo
as 1 coupon coupon --from 1/1 "${bond[@]}" --currency USD --amount 0.01 --per 100 --record-date "$(jq -r .business_date ../proofs/repo-held.json)" --no-wait
as 2 first transfer "${both[@]}" "${trade[@]}" --quantity 5 "${far[@]}"
as 2 second transfer "${both[@]}" "${trade[@]}" --quantity 6 --with first "${far[@]}"
as 2 unmatched deliver --from 2/1 --to 3/1 "${trade[@]}" --quantity 2 "${far[@]}"
as 2 pledge pledge --from 2/1 --taker 4 "${bond[@]}" --quantity 40
as 2 user user add --name anna --role read --public-key "$("$program" keygen user --plain --member 2 --out members/anna.key)"
as 2 voided void
for ref in cosigned cosigned-unsent; do
  "$program" transfer --key members/2.key --from 2/1 --to 3/1 "${trade[@]}" --quantity 3 --ref $ref --draft ../drafts/$ref.draft >/dev/null
  "$program" cosign ../drafts/$ref.draft --key members/3.key >/dev/null
done
"$program" cosign ../drafts/cosigned.draft --submit --receipt ../proofs/cosigned.json >/dev/null
sed 's/2026-12-3./2999-01-07/' "$examples/deliver.sese.023.xml" >../gateway/inbox/1
mv ../gateway/inbox/1{,.xml}
until ls ../gateway/outbox/*.1.xml >/dev/null 2>&1; do sleep 0.2; done
"$program" status coupon --wait --key members/1.key --timeout 4m >/dev/null
day=$(jq -r .business_date ../proofs/paid.json)
"$program" statement --key members/2.key --from "$day" --to "$day" --proof ../proofs/statement.json >../books/statement.csv
"$program" export --key members/2.key --cursors >../books/export.csv
"$program" authorisation cosigned --key members/2.key --out ../proofs/authorisation.json >/dev/null

# A block that is no closing block leaves the clock a sixteenth of its budget, which is too little to net these circles.
due=$(date -ud '+20 seconds' +%FT%TZ)
for member in 2 3; do
  {
    echo ref,kind,from_member,from_account,to_member,to_account,isin,quantity,due,wait,priority
    for priority in normal high; do
      seq -f "$priority-%04g,FOP,$member,1,$((5 - member)),1,XS0000000017,2000000,$due,true,$priority" 1500
    done
  } >../store/due.csv
  "$program" submit ../store/due.csv --key members/$member.key | tail -1
done
as 2 last transfer --from 2/1 --to 3/1 "${bond[@]}" --quantity 11
"$program" trades --key members/2.key | grep -v 'normal-\|high-' >&2
curl --silent 127.0.0.1:10402/metrics | grep '^tidewater_standby_ready' >&2
await '.settlement_clock.behind'
sleep 0.1
kill -KILL -- "${nodes[@]}"
sleep 2

"$program" verify --quiet ../proofs/*
cd ..
for name in $(s3 '?list-type=2' | grep -oP '(?<=<Key>)[^<]+'); do
  s3 "/$name" --create-dirs --output "bucket/$name"
done
find devnet -name '*log' -not -path '*/signing/*' -delete
tar --create --gzip --owner 0 --group 0 --file "$archive" devnet gateway bucket recovery.txt proofs drafts books desk
