package genesis_test

import (
	"encoding/json"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain/chaintest"
)

func example(t testing.TB) *genesis.File {
	return chaintest.New(t, []uint64{1<<60 + 1, 2}, func(file *genesis.File) {
		file.Members = []genesis.Member{{ID: 7, Name: "broker", Key: genesis.Key{7}}, {ID: 9, Name: "custodian", Key: genesis.Key{9}}}
		file.Roles = genesis.Roles{Issuers: []uint64{7}, CashAgents: []uint64{9}, Operators: []uint64{7, 9}, OperatorThreshold: 2}
		file.Settlement = genesis.Settlement{Holidays: []instruction.Date{20_822}, Tolerances: []genesis.Tolerance{genesis.EuroTolerance},
			Zone: genesis.Zone{Name: "Europe/Brussels", Offsets: []genesis.Offset{{From: 30_000_000, Minutes: 60}}}}
	}).Genesis
}

func TestSaveAndLoad(t *testing.T) {
	file, path := example(t), filepath.Join(t.TempDir(), "genesis.json")
	if err := file.Save(path); err != nil {
		t.Fatal(err)
	}
	if loaded, err := genesis.Load(path); err != nil || !reflect.DeepEqual(loaded, file) {
		t.Errorf("loaded %+v, %v", loaded, err)
	}
}

// eachChange alters each value within value in turn, and calls check while it is altered.
func eachChange(value reflect.Value, path string, check func(path string)) {
	before := reflect.ValueOf(value.Interface())
	switch value.Kind() {
	case reflect.Struct:
		for i := range value.NumField() {
			if field := value.Type().Field(i); field.IsExported() {
				eachChange(value.Field(i), path+"."+field.Name, check)
			}
		}
		return
	case reflect.Slice, reflect.Array:
		eachChange(value.Index(value.Len()-1), path, check)
		return
	case reflect.Pointer:
		eachChange(value.Elem(), path, check)
		return
	case reflect.String:
		value.SetString(value.String() + "x")
	case reflect.Bool:
		value.SetBool(!value.Bool())
	case reflect.Int64:
		value.SetInt(value.Int() ^ 1)
	default:
		value.SetUint(value.Uint() ^ 1)
	}
	check(path)
	value.Set(before)
}

func TestTheChainIDCoversEveryField(t *testing.T) {
	file := example(t)
	file.Predecessor = &genesis.Predecessor{Seats: []genesis.Seat{{}}, Operators: []genesis.MemberKey{{}}, Keys: []genesis.MemberKey{{}}, Amendments: []genesis.Bytes{{1}}}
	file.ApprovedRelays, file.Roles.Supervisors = append(file.ApprovedRelays, 0), []uint64{9}
	chainID := file.ChainID()
	eachChange(reflect.ValueOf(file).Elem(), "", func(path string) {
		if file.ChainID() == chainID {
			t.Errorf("the chain's id leaves out %s", path)
		}
	})
	file.Roles.Issuers, file.Roles.CashAgents = []uint64{7, 9}, nil
	if file.ChainID() == chainID {
		t.Error("the chain's id doesn't say where one role ends and the next begins")
	}
}

func TestErrorsNameTheField(t *testing.T) {
	for field, spoil := range map[string]func(*genesis.File){
		"name":                                func(f *genesis.File) { f.Name = "" },
		"time_ms":                             func(f *genesis.File) { f.Time = 1 << 53 },
		"validators":                          func(f *genesis.File) { f.Validators[1].Stake = 1 << 63 },
		"validators[1].vote_key":              func(f *genesis.File) { f.Validators[1].VoteKey = f.Validators[0].VoteKey },
		"validators[0].network_key":           func(f *genesis.File) { f.Validators[0].NetworkKey = genesis.Key{} },
		"members[1].id":                       func(f *genesis.File) { f.Members[1].ID = 7 },
		"members[0].key":                      func(f *genesis.File) { f.Members[0].Key = genesis.Key{} },
		"members[0].bic":                      func(f *genesis.File) { f.Members[0].BIC = "ALDRGB2L" },
		"members[1].bic":                      func(f *genesis.File) { f.Members[0].BIC, f.Members[1].BIC = "ALDRGB2LXXX", "ALDRGB2LXXX" },
		"bic":                                 func(f *genesis.File) { f.BIC = "tidewater" },
		"roles.issuers":                       func(f *genesis.File) { f.Roles.Issuers[0] = 8 },
		"roles.operators":                     func(f *genesis.File) { f.Roles.Operators[1] = 7 },
		"roles.operator_threshold":            func(f *genesis.File) { f.Roles.OperatorThreshold = 0 },
		"parameters.committee_seats":          func(f *genesis.File) { f.Parameters.CommitteeSeats = 0 },
		"parameters.max_iteration_timeout_ms": func(f *genesis.File) { f.Parameters.MaxIterationTimeout = f.Parameters.IterationTimeout - 1 },
	} {
		file := example(t)
		spoil(file)
		if err := file.Validate(); err == nil || !strings.HasPrefix(err.Error(), field+":") {
			t.Errorf("%s: %v", field, err)
		}
	}
}

func TestEveryNumericParameterHasALimit(t *testing.T) {
	for i := range reflect.TypeFor[genesis.Parameters]().NumField() {
		parameters := genesis.DefaultParameters()
		value := reflect.ValueOf(&parameters).Elem()
		if !value.Field(i).CanUint() {
			continue
		}
		value.Field(i).SetUint(1 << 31)
		if err, name := parameters.Validate(), value.Type().Field(i).Tag.Get("json"); err == nil || !strings.Contains(err.Error(), name) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestVerifyProofs(t *testing.T) {
	file := example(t)
	if err := file.VerifyProofs(); err != nil {
		t.Fatal(err)
	}
	file.Validators[1].Proof = file.Validators[0].Proof
	if err := file.VerifyProofs(); err == nil || !strings.HasPrefix(err.Error(), "validators[1]") {
		t.Errorf("a borrowed proof: %v", err)
	}
}

func TestParseIsStrict(t *testing.T) {
	data, _ := json.Marshal(example(t))
	good := string(data)
	for name, text := range map[string]string{
		"an unknown field": `{"nmae":"x",` + good[1:],
		"a second file":    good + good,
		"a stray brace":    good + "}",
		"a long key":       strings.Replace(good, `"vote_key":"`, `"vote_key":"00`, 1),
		"null":             "null",
	} {
		if _, err := genesis.Parse([]byte(text)); err == nil {
			t.Errorf("accepted %s", name)
		}
	}
}

func TestAGenesisMustLeaveRoomInABlockForEveryRelaysBatch(t *testing.T) {
	for batches, accepted := range map[uint32]bool{1: false, 32: false, 255: false, 256: true} {
		file := example(t)
		file.Parameters.MaxBlockBatches = batches
		data, _ := json.Marshal(file)
		if _, err := genesis.Parse(data); (err == nil) != accepted {
			t.Errorf("with room for %d batches: %v", batches, err)
		}
	}
}

func FuzzParse(f *testing.F) {
	data, _ := json.Marshal(example(f))
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		file, err := genesis.Parse(data)
		if err != nil {
			return
		}
		data, _ = json.Marshal(file)
		if again, err := genesis.Parse(data); err != nil || again.ChainID() != file.ChainID() {
			t.Errorf("saving changed the chain: %v", err)
		}
	})
}
