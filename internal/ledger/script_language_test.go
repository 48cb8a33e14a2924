package ledger

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// scriptStart is the time from which scripts count. It is ten seconds before a Friday begins.
const scriptStart = int64(friday)*24*3_600_000 - 10_000

// sinceStart spells a time as parseTime reads it. After the first hour that is by its weekday.
func sinceStart(at int64) string {
	if since := time.Duration(at-scriptStart) * time.Millisecond; since < time.Hour {
		return since.String()
	}
	return strings.TrimSuffix(time.UnixMilli(at).UTC().Format("Mon15:04:05.999"), ":00")
}

func parseTime(text string) int64 {
	for day := range int64(7) {
		if clock, found := strings.CutPrefix(text, (friday + instruction.Date(day)).Weekday().String()[:3]); found {
			return (int64(friday)+day)*24*3_600_000 + must.Get(time.ParseDuration(strings.Replace(clock, ":", "h", 1)+"m")).Milliseconds()
		}
	}
	return scriptStart + must.Get(time.ParseDuration(text)).Milliseconds()
}

func parseNumber(text string) uint64 { return must.Get(strconv.ParseUint(text, 0, 64)) }

func parseAccount(text string) instruction.Account {
	member, id, _ := strings.Cut(text, "/")
	return instruction.Account{Member: parseNumber(member), ID: cmp.Or(strings.ReplaceAll(id, "#", "-"), "A")}
}

// parseAsset reads "bond", "bond2", "bond3" or a currency.
func parseAsset(text string) (name string, isBond bool) {
	if number, isBond := strings.CutPrefix(text, "bond"); isBond {
		return ledgertest.Bonds[parseNumber(cmp.Or(number, "1"))-1], true
	}
	return text, false
}

// linesOf splits a command's input into words, and writes out the lines that are repeated.
func linesOf(input string) (lines [][]string) {
	for line := range strings.Lines(input) {
		first, rest, _ := strings.Cut(line, "x ")
		times, err := strconv.Atoi(first)
		if err != nil {
			lines = append(lines, strings.Fields(line))
		}
		for i := range times {
			lines = append(lines, strings.Fields(strings.ReplaceAll(rest, "#", fmt.Sprint("#", i))))
		}
	}
	return lines
}

func parseOpening(input string) (holdings []Holding, accounts []Account) {
	for _, words := range linesOf(input) {
		account := parseAccount(words[0])
		accounts = append(accounts, Account{Account: account, Unsolicited: true})
		for _, word := range words[1:] {
			asset, quantity, _ := strings.Cut(word, "=")
			asset, _ = parseAsset(asset)
			holdings = append(holdings, Holding{Account: account, Asset: asset, Quantity: parseNumber(quantity)})
		}
	}
	return holdings, accounts
}

func (s *script) parseInstruction(words []string, now int64, adjustments ...func(*instruction.Instruction)) (body []byte) {
	in := instruction.Instruction{Ref: words[0], Kind: must.Get(instruction.ParseKind(words[1])), Expiry: now + 60_000}
	var keys [2]uint64
	var signedAt int64
	for _, word := range words[2:] {
		if from, to, isRoute := strings.Cut(word, ">"); isRoute {
			setRoute(&in, from, to)
		} else if at, isSigning := strings.CutPrefix(word, "signed="); isSigning {
			signedAt = parseTime(at)
		} else if height, isChecked := strings.CutPrefix(word, "checked="); isChecked {
			in.Checked = must.Get(strconv.ParseUint(height, 10, 64))
		} else if word == "sent-later" {
			signedAt = instruction.SentLater
		} else if name, value, _ := strings.Cut(word, "="); !setSchedule(&in.Schedule, name, value) && !setUsers(&in, &keys, name, value) && !setRareField(&in, name, value) {
			setField(&in, name, value)
		}
	}
	for _, adjust := range adjustments {
		adjust(&in)
	}
	cosigner, _ := in.Cosigner()
	versions := map[uint64]uint64{cosigner: keys[1]}
	versions[in.Sender()] = keys[0]
	s.findTarget(&in, keys[0])
	if in.Kind.IsBySupervisor() {
		return ledgertest.Body(in, versions, 1, 3)
	}
	if in.Kind.ByOperators() {
		return ledgertest.Body(in, versions, 3)
	}
	if in.Kind == instruction.Repay {
		return ledgertest.Body(in, versions, 0, 3)
	}
	if signedAt == 0 {
		return ledgertest.Body(in, versions)
	}
	in = must.Get(instruction.DecodeBody(ledgertest.Body(in, versions)))
	in.Signatures[0].SignedAt = signedAt
	return in.AppendBody(nil)
}

func setRoute(in *instruction.Instruction, from, to string) {
	if from != "" {
		in.From = parseAccount(from)
	}
	if to != "" {
		in.To = parseAccount(to)
	}
}

func setSchedule(s *instruction.Schedule, name, value string) (known bool) {
	switch name {
	case "due":
		s.Due = parseTime(value)
	case "give-up":
		s.GiveUp = parseTime(value)
	case "wait":
		s.Wait = true
	case "partial":
		s.Wait, s.Partial = true, true
	case "with":
		s.With = value
	case "after":
		s.After = value
	case "colleague":
		s.ToColleague = true
	case "repo":
		due, amount, _ := strings.Cut(value, "@")
		s.Repo = instruction.Repo{Due: parseTime(due), Amount: parseNumber(amount)}
	case "no-claims":
		s.NoClaims = true
	case "hold":
		s.Hold = true
	case "high", "top":
		s.Priority = must.Get(instruction.ParsePriority(name))
	default:
		return false
	}
	return true
}

func setField(in *instruction.Instruction, name, value string) {
	switch asset, isBond := parseAsset(name); {
	case name == "by":
		in.By = parseNumber(value)
	case name == "target":
		in.Target = value
	case name == "record":
		in.Record = parseTime(value)
	case name == "closing-leg":
		in.ClosingLeg = true
	case name == "unsolicited":
		in.Unsolicited = true
	case isBond:
		in.ISIN, in.Quantity = asset, parseNumber(value)
	default:
		in.Currency, in.Amount = asset, parseNumber(value)
	}
}

func setRareField(in *instruction.Instruction, name, value string) (known bool) {
	switch name {
	case "asset":
		in.Asset, _ = parseAsset(value)
	case "terms":
		parts := strings.Split(value, ":")
		in.BondTerms = &instruction.BondTerms{Currency: parts[0], Minimum: parseNumber(parts[1]), Multiple: parseNumber(parts[2])}
		if len(parts) > 3 {
			in.BondTerms.FaceDecimals = uint8(parseNumber(parts[3]))
		}
	case "date":
		in.Date = instruction.Date(parseTime(value+"0:0") / (24 * 3_600_000))
	case "dvp":
		must.Do(in.CutOffs.DvP.UnmarshalText([]byte(value)))
	case "fop":
		must.Do(in.CutOffs.FoP.UnmarshalText([]byte(value)))
	case "priority":
		in.Change.Priority = new(must.Get(instruction.ParsePriority(value)))
	case "parts":
		in.Change.Partial = new(value == "yes")
	case "agent":
		*in = ledgertest.Locked(*in, parseNumber(value))
	case "secret":
		in.Secret = &ledgertest.Secrets[map[string]int{"returns": 1, "wrong": 2}[value]]
	case "office":
		in.Role = must.Get(instruction.ParseRole(value))
	case "subject":
		in.Subject = parseNumber(value)
	default:
		return false
	}
	return true
}
