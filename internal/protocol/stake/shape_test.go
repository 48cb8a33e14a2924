package stake

import (
	"math"
	"os"
	"slices"
	"strings"
	"testing"
)

func generate(t *testing.T, shape string, validators int, seed uint64) *Table {
	t.Helper()
	stakes, err := Generate(shape, validators, seed)
	if err != nil {
		t.Fatal(err)
	}
	return mustTable(t, stakes...)
}

// share returns the fraction of stake that so many of the largest hold.
func share(table *Table, largest int) float64 {
	return float64(table.Sum(SetOf(table.Largest()[:largest]...))) / float64(table.Total())
}

func TestShapes(t *testing.T) {
	for _, test := range []struct {
		shape   string
		largest int
		share   float64
	}{{"solana", 20, 0.25}, {"solana", 1000, 0.97}, {"zipf", 1, 0.122}, {"giant", 1, 0.3}, {"equal", 500, 0.25}} {
		if got := share(generate(t, test.shape, 2000, 1), test.largest); math.Abs(got-test.share) > test.share/20 {
			t.Errorf("%s: the largest %d hold %.3f, want about %.3f", test.shape, test.largest, got, test.share)
		}
	}
	for _, shape := range Shapes {
		generate(t, shape, 1, 1)
		generate(t, shape, MaxValidators, 1)
	}
	if one := generate(t, "zipf", 50, 1).stakes; !slices.Equal(one, generate(t, "zipf", 50, 1).stakes) || slices.Equal(one, generate(t, "zipf", 50, 2).stakes) {
		t.Error("the order does not follow from the seed")
	}
	for shape, validators := range map[string]int{"pyramid": 4, "zipf": 0, "equal": MaxValidators + 1} {
		if _, err := Generate(shape, validators, 1); err == nil {
			t.Errorf("generated %d of shape %s", validators, shape)
		}
	}
}

func TestTheSolanaShapeFitsTheRealTable(t *testing.T) {
	path := os.Getenv("TIDEWATER_SOLANA_STAKE")
	if path == "" {
		t.Skip("skipped: set TIDEWATER_SOLANA_STAKE to the absolute path of a file with Solana's stakes in epoch 780")
	}
	file, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	stakes, err := Read(file)
	if err != nil || len(stakes) != 1283 {
		t.Fatalf("read %d stakes, %v", len(stakes), err)
	}
	actual, fitted := mustTable(t, stakes...), generate(t, "solana", len(stakes), 1)
	for _, largest := range []int{1, 13, 50, 100, 300, 640} {
		if want, got := share(actual, largest), share(fitted, largest); math.Abs(got-want) > 0.03 {
			t.Errorf("the largest %d hold %.3f, but %.3f in the real table", largest, got, want)
		}
	}
}

func TestRead(t *testing.T) {
	if stakes, err := Read(strings.NewReader("# lamports\n 5 \r\n\n7")); err != nil || !slices.Equal(stakes, []uint64{5, 7}) {
		t.Errorf("read %v, %v", stakes, err)
	}
	for _, bad := range []string{"-1", "1.5", "9223372036854775808"} {
		if _, err := Read(strings.NewReader("1\n" + bad)); err == nil || !strings.HasPrefix(err.Error(), "line 2") {
			t.Errorf("%s: %v", bad, err)
		}
	}
}

func FuzzRead(f *testing.F) {
	f.Add("# stakes\n5\n9223372036854775800\n")
	f.Fuzz(func(t *testing.T, text string) {
		stakes, _ := Read(strings.NewReader(text))
		if table, err := NewTable(stakes); err == nil && !table.Has(table.Draw(seed(0), table.indexes())) {
			t.Error("drew a stranger")
		}
	})
}
