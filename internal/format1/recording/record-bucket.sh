#!/usr/bin/env bash
# How bucket.tar.gz was made, with the program of commit 13152dee and SeaweedFS:
#   record-bucket.sh PROGRAM PREPARER bucket.tar.gz
# Never record it again: that would hide what it is there to catch.
#
# PREPARER is that commit's program too, but with 32 for the heights in bucket.StandardLimits. It only runs `bucket init`.
# The archive that is kept has left its first blocks to the bucket, and is killed while the settlement clock is behind.
set -euo pipefail
program=$(realpath "$1") preparer=$(realpath "$2") archive=$(realpath -m "$3")
work=$(mktemp -d)
trap 'kill -KILL $(jobs -p) 2>/dev/null || true; wait; rm -rf "$work"' EXIT
export HOME=$work AWS_ACCESS_KEY_ID=recording AWS_SECRET_ACCESS_KEY=only-for-a-test
mkdir "$work"/{devnet,store,bucket,proofs}
cd "$work/store"
jq -n '{identities: [{name: "test", credentials: [{accessKey: env.AWS_ACCESS_KEY_ID, secretKey: env.AWS_SECRET_ACCESS_KEY}], actions: ["Admin"]}]}' >s3.json
weed server -dir=. -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false -master.peers=none -master.volumeSizeLimitMB=64 \
  -s3 -s3.config=s3.json -s3.ip.bind=127.0.0.1 -s3.port.iceberg=0 -s3.localSocket=s3.socket -filer.localSocket=filer.socket >log 2>&1 &
store=http://127.0.0.1:8333
s3() { curl --silent --fail --aws-sigv4 aws:amz:us-east-1:s3 --user "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" -H 'x-amz-content-sha256: UNSIGNED-PAYLOAD' "$store/history$1" "${@:2}"; }
until s3 "" -X PUT; do sleep 1; done

cd "$work/devnet"
"$program" devnet --data . --validators 2 --block-interval 1s --round-trips 0s </dev/null >/dev/null 2>&1 &
await() { until "$program" status --json 2>/dev/null | jq -e "$1" | grep -q true; do sleep 0.05; done; }
await '.voting'
kill $!
wait $! || true
sed -i "s|^endpoint = .*|endpoint = \"$store\"|; s|^name = .*|name = \"history\"|; /^\[bucket/,/^\[obs/s|^key = .*|key = \"$work/bucket.key\"|" validators/*/config.toml
until "$preparer" bucket init --home validators/0 --recovery-key ../recovery.txt; do sleep 1; done # A new store is slow at first.
"$program" node --home validators/0 2>/dev/null &
"$program" node --home validators/1 2>/dev/null &
bond=(--key members/2.key --from 2/1 --to 3/1 --isin XS0000000017)
"$program" transfer "${bond[@]}" --quantity 7 --ref first --receipt ../proofs/first.json >/dev/null
await '(.final.height // 0 | tonumber) > 75'

# With an empty disk and no opening positions, the second archive takes the bucket's first two volumes for its history.
kill $!
wait $! || true
rm -r validators/1/ledger
sed -i 's|/opening.state|&.absent|' validators/1/config.toml
setsid "$program" node --home validators/1 2>/dev/null &
kept=$!
until [ -e validators/1/ledger/offloaded ]; do sleep 1; done

# A block that is no closing block leaves the clock a sixteenth of its budget, which is too little to net these circles.
due=$(date -ud '+15 seconds' +%FT%TZ)
for member in 2 3; do
  {
    echo ref,kind,from_member,from_account,to_member,to_account,isin,quantity,due,wait
    seq -f "due-%04g,FOP,$member,1,$((5 - member)),1,XS0000000017,2000000,$due,true" 3000
  } >../store/due.csv
  "$program" submit ../store/due.csv --key members/$member.key | tail -1
done
await '.settlement_clock.behind'
sleep 0.1
kill -KILL -- -$kept $(jobs -p | sed -n 2p)

cd ..
for name in $(s3 '?list-type=2' | grep -oP '(?<=<Key>)[^<]+'); do
  s3 "/$name" --create-dirs --output "bucket/$name"
done
tar --create --gzip --owner 0 --group 0 --file "$archive" bucket bucket.key recovery.txt proofs \
  devnet/{genesis.json,opening.state,validators/*/validator.key,validators/1/ledger}
