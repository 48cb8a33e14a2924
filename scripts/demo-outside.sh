#!/usr/bin/env bash
# Sells bonds on one network for cash that is on another, and then for a payment by ISO 20022 messages.
# It fails if any step does not go as it says. Usage: demo-outside.sh PROGRAM [DEVNET FLAGS]
set -euo pipefail

tidewater=$(cd "$(dirname "$1")" && pwd)/$(basename "$1")
shift
work=$(mktemp -d)
cd "$work"
trap 'kill $(jobs -p) 2>/dev/null; wait; rm -rf "$work"' EXIT

say() { printf '\n\033[1m%s\033[0m\n' "$*"; }

# await PATTERN FILE waits for a line, for as long as both networks run.
await() {
	until grep -qs "$1" "$2"; do
		kill -0 "${networks[@]}" 2>/dev/null || { cat ./*.log; exit 1; }
		sleep 0.1
	done
}

# on NETWORK MEMBER COMMAND runs a desk's command, and prints the lines that matter here.
on() {
	echo "$1, member $2 \$ tidewater ${*:3}"
	"$tidewater" "${@:3}" --genesis "$1/genesis.json" --key "$1/members/$2.key" >said 2>&1 || true
	sed -En "/^(outcome|step) |^1[^ ]* +$bond /s/^/  /p" said
}

expect() { grep -Eq "$1" said || { cat said agent.log; exit 1; }; }

start_agent() {
	rm -f agent.log # Or the last run's lines could be read before the new one empties it.
	"$tidewater" agent agent --genesis bonds/genesis.json --key bonds/members/3.key --listen 127.0.0.1:0 "$@" 2>agent.log &
	agent=$!
	await 'msg=working' agent.log
	url=$(grep -o 'http://[0-9.:]*' agent.log)
}

kill_agent() { kill -9 $agent && wait $agent 2>/dev/null || true; }

bond=XS0000000017
# sell REF AMOUNT has member 1 sell to member 2, and member 3 is their agent.
sell() {
	local terms=(--ref "$1" --common-ref "$1" --from 1/1 --to 2/1 --isin "$bond" --quantity 1000 --currency USD --amount "$2" --agent 3 --agent-url "$url" --no-wait)
	on bonds 1 deliver "${terms[@]}"
	on bonds 2 receive "${terms[@]}"
}

say "1. Two networks start: one has the bonds, and the other the cash."
networks=()
for network in bonds cash; do
	"$tidewater" devnet --data $network --validators 4 "$@" </dev/null >$network.log 2>&1 &
	networks+=($!)
done
await '^Commands' bonds.log
await '^Commands' cash.log

say "2. The agent starts. The buyer has given it a key to its cash."
printf 'member,account,key\n1,1/1,\n2,2/1,cash/members/2.key\n' >accounts.csv
start_agent --accounts accounts.csv --cash-genesis cash/genesis.json

say "3. The two sides match, the bonds are locked, the agent pays, and its secret delivers them."
sell T-1 987.50
on bonds 2 status T-1 --wait
expect 'outcome +settled'

say "4. The buyer is short of cash, so the other secret returns the bonds."
sell T-2 987500000000.00
on bonds 1 status T-2 --wait
expect 'returned to the seller'

say "5. The agent now pays by messages. It is killed once the pacs.009 is out, and the buyer is suspended."
kill_agent
printf 'member,bic\n1,ALDRGB2L\n2,BRCHUS33\n' >banks.csv
start_agent --accounts banks.csv --folders bank
sell T-3 987.50
until mv bank/outbox/*.xml payment.xml 2>/dev/null; do sleep 0.1; done
grep -E 'PmtId|SttlmAmt' payment.xml
kill_agent
on bonds 1 suspend --ref S-1 --member 2
on bonds 1 cancel --target T-3
expect 'the bonds are locked'
on bonds 1 positions
expect "1~pledge~lock +$bond +1000( |$)"

say "6. The bank answers with a pacs.002. Started again, the agent sends nothing more, and delivers."
cat >bank/inbox/answer.xml <<END
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.002.001.10"><FIToFIPmtStsRpt>
  <GrpHdr><MsgId>ANSWER-1</MsgId><CreDtTm>$(date -u +%FT%TZ)</CreDtTm></GrpHdr>
  <TxInfAndSts><OrgnlUETR>$(sed -n 's/.*<UETR>\(.*\)<\/UETR>.*/\1/p' payment.xml)</OrgnlUETR><TxSts>ACSC</TxSts></TxInfAndSts>
</FIToFIPmtStsRpt></Document>
END
start_agent --accounts banks.csv --folders bank
on bonds 2 status T-3 --wait
expect 'outcome +settled'
test -z "$(ls bank/outbox)"

say "7. The buyer began with 1000000 bonds, and has got 2000. On the other network it has paid once."
on bonds 2 positions
expect 1002000
on cash 2 statement
test "$(grep -c LOCK- said)" = 2 # One was refused.
grep LOCK- said | sed 's/^/  /'

say "Done in $SECONDS s. Stopping it all and removing its files."
