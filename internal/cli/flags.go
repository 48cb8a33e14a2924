package cli

import (
	"encoding/json"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// ParameterFlags change the protocol's parameters from their defaults.
type ParameterFlags struct {
	blockInterval  time.Duration
	forceEmergency bool
	others         []string
}

// Add declares the flags.
func (p *ParameterFlags) Add(flags *pflag.FlagSet) {
	flags.DurationVar(&p.blockInterval, "block-interval", genesis.DefaultParameters().BlockInterval.Duration(), "least time between blocks of transfers")
	// --force-emergency gains nothing but a test of the fallback: the busiest validator took 0.092 core and sent 310
	// KB/s with it, against 0.089 and 281 (journal/performance.md). It is off by default, because every height then has
	// rival candidates. Give it to measure a flood of votes. See journal/leaves.md.
	flags.BoolVar(&p.forceEmergency, "force-emergency", false, "run every height in emergency mode, with no sequential iterations")
	flags.StringArrayVar(&p.others, "parameter", nil, "any parameter, by its name in genesis.json, such as committee_seats=128; repeatable")
}

// Parameters returns the defaults, as any usual settings and then the flags have changed them.
func (p *ParameterFlags) Parameters(usual ...string) (genesis.Parameters, error) {
	parameters := genesis.DefaultParameters()
	settings := []string{fmt.Sprint("block_interval_ms=", p.blockInterval.Milliseconds())}
	if p.forceEmergency {
		settings = append(settings, "sequential_iterations=0")
	}
	err := SetParameters(&parameters, slices.Concat(usual, settings, p.others))
	return parameters, err
}

var plainValue = regexp.MustCompile(`^([0-9]+|true|false)$`)

// SetParameters applies settings of the form NAME=VALUE, and validates the result.
func SetParameters(parameters *genesis.Parameters, settings []string) error {
	for _, setting := range settings {
		name, value, _ := strings.Cut(setting, "=")
		if !plainValue.MatchString(value) { // JSON would take null for no change, and stop reading at a brace.
			return fmt.Errorf("--parameter %s: expected a name, =, and a whole number, true or false", setting)
		}
		if err := ChangeParameters(parameters, fmt.Sprintf("{%q: %s}", name, value)); err != nil {
			return fmt.Errorf("--parameter %s: %w", setting, err)
		}
	}
	return parameters.ValidateForUse()
}

// ChangeParameters sets the parameters that a JSON object names, as in a genesis file.
func ChangeParameters(parameters *genesis.Parameters, object string) error {
	decoder := json.NewDecoder(strings.NewReader(object))
	decoder.DisallowUnknownFields()
	return decoder.Decode(parameters)
}

// AddWeightFlag declares --weight, which sets members' shares of a block.
func AddWeightFlag(flags *pflag.FlagSet, weights *map[uint64]uint32) {
	*weights = map[uint64]uint32{}
	flags.Func("weight", "a member's share of a full block, as `MEMBER=WEIGHT`; the others' is 1; repeatable", func(setting string) error {
		memberText, weightText, _ := strings.Cut(setting, "=")
		member, memberErr := strconv.ParseUint(memberText, 10, 64)
		weight, weightErr := strconv.ParseUint(weightText, 10, 32)
		if memberErr != nil || weightErr != nil || weight < 1 || weight > genesis.MaxWeight {
			return fmt.Errorf("expected a member's number, =, and a weight between 1 and %d", genesis.MaxWeight)
		}
		(*weights)[member] = uint32(weight)
		return nil
	})
}

// StakeFlags choose a stake table.
type StakeFlags struct {
	Validators int
	Shape      string
}

// Add declares the flags.
func (t *StakeFlags) Add(flags *pflag.FlagSet) {
	flags.IntVar(&t.Validators, "validators", t.Validators, "number of validators, unless --stake is a file")
	flags.StringVar(&t.Shape, "stake", t.Shape, "shape of the stake table ("+strings.Join(stake.Shapes, ", ")+"), or a file with one stake a line")
}

// Stakes draws or reads the table.
func (t *StakeFlags) Stakes(seed uint64) ([]uint64, error) {
	if slices.Contains(stake.Shapes, t.Shape) {
		return stake.Generate(t.Shape, t.Validators, seed)
	}
	file, err := os.Open(t.Shape)
	if err != nil {
		return nil, fmt.Errorf("--stake is neither a shape nor a file: %w", err)
	}
	defer file.Close()
	stakes, err := stake.Read(file)
	if err == nil {
		_, err = stake.NewTable(stakes)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", t.Shape, err)
	}
	return stakes, nil
}
