#!/usr/bin/env bash
# How version4.tar.gz was made, with the program of commit d6e4ef6e, its example messages, and SeaweedFS:
#   record-version4.sh PROGRAM PREPARER EXAMPLES version4.tar.gz
# Never record it again: that would hide what it is there to catch.
#
# PREPARER is that commit's program too, but with 32 for the heights in bucket.StandardLimits. It only runs `bucket init`.
# Validator 0 has its ledger node on another machine, and a standby. Validator 1 has a bucket. The network has been restarted
# once, without a loss. Member 11 has been closed out, and member 30 is an agent that pays by messages, with a lock at each step.
# Everything is killed while the settlement clock is behind.
set -euo pipefail
program=$(realpath "$1") preparer=$(realpath "$2") examples=$(realpath "$3") archive=$(realpath -m "$4")
work=$(mktemp -d)
nodes=()
trap 'kill -KILL -- "${nodes[@]}" $(jobs -p) 2>/dev/null || true; wait; rm -rf "$work"' EXIT
export HOME=$work/desk AWS_ACCESS_KEY_ID=recording AWS_SECRET_ACCESS_KEY=only-for-a-test
unset XDG_CACHE_HOME XDG_CONFIG_HOME
mkdir "$work"/{desk,devnet,store,bucket,proofs,drafts,books,restart,serve,payments}
cd "$work/store"
jq -n '{identities: [{name: "test", credentials: [{accessKey: env.AWS_ACCESS_KEY_ID, secretKey: env.AWS_SECRET_ACCESS_KEY}], actions: ["Admin"]}]}' >s3.json
HOME=$PWD weed server -dir=. -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false -master.peers=none -master.volumeSizeLimitMB=64 \
  -s3 -s3.config=s3.json -s3.ip.bind=127.0.0.1 -s3.port.iceberg=0 -s3.localSocket=s3.socket -filer.localSocket=filer.socket >log 2>&1 &
store=http://127.0.0.1:8333
s3() { curl --silent --fail --aws-sigv4 aws:amz:us-east-1:s3 --user "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" -H 'x-amz-content-sha256: UNSIGNED-PAYLOAD' "$store/history$1" "${@:2}"; }
until s3 "" -X PUT; do sleep 1; done

cd "$work/devnet"
"$program" devnet --data . --validators 4 --observers 1 --block-interval 500ms --round-trips 0s --day-change "$(date -ud '+180 seconds' +%H:%M)" \
  --key-recovery-delay 1s --parameter checkpoint_interval=32 </dev/null >/dev/null 2>&1 &
await() { until "$program" status --json 2>/dev/null | jq -e "$1" | grep -q true; do sleep 0.05; done; }
await '.voting'

# as KEY REF COMMAND... keeps the receipt, whatever its outcome.
as() {
  "$program" "${@:3}" --key "members/$1.key" --ref "$2" --receipt "../proofs/$2.json" >/dev/null || test -s "../proofs/$2.json"
  echo "$2: $(jq -r '.outcome // .step' "../proofs/$2.json")" >&2
}
as 2 paid pay --from 2/1 --to 3/1 --currency USD --amount 1.00
kill $!
wait $! || true
sed -i "s|$PWD|../..|" {validators,observers}/*/config.toml

for i in 0 1 2 3; do "$program" restart halt --home validators/$i --out ../restart/$i.halt; done
"$program" restart draft ../restart/*.halt --wait 0s --receipt ../proofs --out ../restart/restart.json | tee ../store/drafted >&2
id=$(grep -oEm1 '[0-9a-f]{64}' ../store/drafted)
"$program" restart sign ../restart/restart.json --key members/1.key --id "$id" >/dev/null
for home in validators/* observers/*; do "$program" restart install ../restart/restart.json --home "$home" >/dev/null; done

sed -i "s|^endpoint = .*|endpoint = \"$store\"|; s|^name = .*|name = \"history\"|" validators/1/config.toml
until "$preparer" bucket init --home validators/1 --recovery-key ../recovery.txt; do sleep 1; done # A new store is slow at first.
"$program" keygen link --out validators/0/link.key
sed -i 's|^link = .*|link = "127.0.0.1:10600"|; s|^link_key = .*|link_key = "link.key"|' validators/0/config.toml
mkdir -p machines/{first,standby}
for machine in machines/*; do cp validators/0/{config.toml,link.key} "$machine"; done
mv validators/0/ledger machines/first
sed -i 's|:10600|:10610|; s|:1040\([134]\)|:1061\1|' machines/standby/config.toml
sed -i 's|^standby = .*|standby = "127.0.0.1:10610"|; s|:1040\([134]\)|:1060\1|' validators/0/config.toml
start() {
  setsid "$program" "$@" >>../store/nodes.log 2>&1 &
  nodes+=("-$!")
}
for home in machines/*; do start ledger-node --home "$home"; done
for home in validators/* observers/*; do start node --home "$home"; done
until "$program" restart confirm "$id" >/dev/null 2>&1; do sleep 1; done
until "$program" status 2>/dev/null | grep -q healthy; do sleep 1; done
start iso20022 gateway ../gateway --key members/1.key
start serve --key members/2.key --credential ../serve/credential

for member in 11 30 90; do
  as 1 admit-$member admit --member $member --public-key "$("$program" keygen member --plain --member $member --out members/$member.key)"
done
as 1 appoint appoint --member 90 --role supervisor
bond=(--isin XS0000000017)
trade=("${bond[@]}" --currency USD --amount 497.50)
far=(--settlement-date 2999-01-07 --no-wait)
both=(--key members/3.key --from 2/1 --to 3/1)

as 2 repo transfer "${both[@]}" "${trade[@]}" --quantity 500 --closing-due "$(date -ud '+200 seconds' +%FT%TZ)" --closing-amount 498.00 --no-wait
as 2 repo-held hold --target repo
as 2 first transfer "${both[@]}" "${trade[@]}" --quantity 5 "${far[@]}"
as 2 second transfer "${both[@]}" "${trade[@]}" --quantity 6 --with first "${far[@]}"
as 2 unmatched deliver --from 2/1 --to 3/1 "${trade[@]}" --quantity 2 "${far[@]}"
as 2 pledge pledge --from 2/1 --taker 4 "${bond[@]}" --quantity 40
as 2 user user add --name anna --role read --public-key "$("$program" keygen user --plain --member 2 --out members/anna.key)"
as 2 voided void
for ref in cosigned cosigned-unsent; do
  "$program" transfer --key members/2.key --from 2/1 --to 3/1 "${trade[@]}" --quantity 3 --ref $ref --draft ../drafts/$ref.draft >/dev/null
  "$program" cosign ../drafts/$ref.draft --key members/3.key --ref "buyers-$ref" >/dev/null
done
"$program" cosign ../drafts/cosigned.draft --submit --receipt ../proofs/cosigned.json >/dev/null
sed 's/2026-12-3./2999-01-07/' "$examples/deliver.sese.023.xml" >../gateway/inbox/1
mv ../gateway/inbox/1{,.xml}
until ls ../gateway/outbox/*.1.xml >/dev/null 2>&1; do sleep 0.2; done

# Member 11 defaults, with a repo, a dated trade, one that awaits approval, and a client's account that member 4 takes over.
for account in HOUSE CLIENT-1; do
  as 11 open-$account open --account 11/$account --unsolicited
  as 2 gift-$account transfer --from 2/1 --to 11/$account "${bond[@]}" --quantity 1000
done
defaulters=(--key members/3.key --from 11/HOUSE --to 3/1 "${trade[@]}")
as 11 defaulters-repo transfer "${defaulters[@]}" --quantity 300 --closing-due 2999-01-07T12:00:00Z --closing-amount 498.00 --no-wait
as 11 defaulters-trade transfer "${defaulters[@]}" --quantity 7 "${far[@]}"
as 3 user-bert user add --name bert --role instruct --prefix B- --public-key "$("$program" keygen user --plain --member 3 --out members/bert.key)"
"$program" transfer --key members/11.key "${defaulters[@]:2}" --quantity 9 --ref unapproved --expires-in 240h --draft ../store/unapproved.draft >/dev/null
"$program" cosign ../store/unapproved.draft --key members/bert.key --ref B-1 --submit --no-wait --receipt ../proofs/unapproved.json >/dev/null
as 1 suspend suspend --member 11
as 1 freeze freeze --key members/90.key --account 11/HOUSE
as 1 close-out close-out --key members/90.key --member 11
as 1 move move-accounts --key members/90.key --accounts '11/CLIENT-*' --successor 4
"$program" take-over-list --key members/90.key --accounts '11/CLIENT-*' --successor 4 --refs TAKE- >../store/clients.csv
"$program" submit ../store/clients.csv --key members/4.key | tail -1 >&2

printf 'member,bic\n2,ALDRGB2L\n3,BRCHUS33\n' >../banks.csv
start agent ../agent --key members/30.key --accounts ../banks.csv --folders ../bank
agent=${nodes[-1]}
until curl --silent --fail 127.0.0.1:7411/health >/dev/null; do sleep 0.2; done
# sell REF FLAGS... sends the seller's side of a trade that is paid outside, and buy the buyer's.
side() { as "$1" "$3-$2" "$2" --common-ref "$3" --from 2/1 --to 3/1 "${trade[@]}" --quantity 10 --agent 30 --agent-url http://127.0.0.1:7411 --no-wait "${@:4}"; }
sell() { side 2 deliver "$@"; }
buy() { side 3 receive "$@"; }
# bank_takes REF waits for the payment. bank_says STATUS REF answers it.
bank_takes() { until mv ../bank/outbox/*.xml "../payments/$1.xml" 2>/dev/null; do sleep 0.1; done; }
bank_says() {
  cat >../bank/inbox/answer <<END
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.002.001.10"><FIToFIPmtStsRpt>
  <GrpHdr><MsgId>ANSWER-$2</MsgId><CreDtTm>$(date -u +%FT%TZ)</CreDtTm></GrpHdr>
  <TxInfAndSts><OrgnlUETR>$(grep -oP '(?<=<UETR>)[^<]+' "../payments/$2.xml")</OrgnlUETR><TxSts>$1</TxSts></TxInfAndSts>
</FIToFIPmtStsRpt></Document>
END
  mv ../bank/inbox/answer "../bank/inbox/$2.xml"
  "$program" status "$2-deliver" --wait --key members/2.key --receipt "../proofs/$2.json" >/dev/null || test -s "../proofs/$2.json"
}
sell lock-unmatched --settlement-date 2999-01-07
sell lock-dated --settlement-date 2999-01-07 && buy lock-dated --settlement-date 2999-01-07
sell lock-settled && buy lock-settled && bank_takes lock-settled && bank_says ACSC lock-settled
sell lock-returned && buy lock-returned && bank_takes lock-returned && bank_says RJCT lock-returned
sell lock-being-paid && buy lock-being-paid && bank_takes lock-being-paid
sell lock-locked --hold && buy lock-locked
kill -KILL -- "$agent"
as 2 lock-released release --target lock-locked-deliver

as 1 coupon coupon --from 1/1 "${bond[@]}" --currency USD --amount 0.01 --per 100 --record-date "$(jq -r .business_date ../proofs/repo-held.json)" --no-wait
"$program" status coupon --wait --key members/1.key --timeout 4m >/dev/null
day=$(jq -r .business_date ../proofs/paid.json)
"$program" statement --key members/2.key --from "$day" --to "$day" --proof ../proofs/statement.json >../books/statement.csv
"$program" export --key members/2.key --cursors >../books/export.csv
"$program" authorisation cosigned --key members/2.key --out ../proofs/authorisation.json >/dev/null
call() { curl --silent --fail -H "Authorization: Bearer $(cat ../serve/credential)" "http://127.0.0.1:7410/v1/$1" "${@:2}"; }
echo '[{"ref": "served", "kind": "FOP", "from_member": 2, "from_account": "1", "to_member": 3, "to_account": "1", "isin": "XS0000000017", "quantity": 4}]' >../serve/request.json
call instructions --json @../serve/request.json >../serve/answer.json
call events >../serve/events.jsonl

# A block that is no closing block leaves the clock a small part of its budget, which is too little to net these circles.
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
kill -KILL -- "${nodes[@]}" 2>/dev/null || true # The agent has gone already.
sleep 2

"$program" verify --quiet ../proofs/*
cd ..
for name in $(s3 '?list-type=2' | grep -oP '(?<=<Key>)[^<]+'); do
  s3 "/$name" --create-dirs --output "bucket/$name"
done
find devnet -name '*log' -not -path '*/signing/*' -delete
tar --create --gzip --owner 0 --group 0 --file "$archive" devnet gateway agent bank banks.csv payments serve restart bucket recovery.txt proofs drafts books desk
