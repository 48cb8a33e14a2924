package stake

import (
	"bufio"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
)

// Shapes lists the kinds of table that Generate makes.
var Shapes = []string{"solana", "zipf", "giant", "equal"}

// averageStake is large so that, as whole numbers, the smallest stakes can be a billionth of the average.
const averageStake = 1e9

// Generate makes up stakes of the given shape, in an order drawn from seed.
func Generate(shape string, validators int, seed uint64) ([]uint64, error) {
	if validators < 1 || validators > MaxValidators {
		return nil, fmt.Errorf("there must be 1 to %d validators, not %d", MaxValidators, validators)
	}
	weight, err := weightByRank(shape, float64(validators))
	if err != nil {
		return nil, err
	}
	stakes := make([]uint64, validators)
	for rank, place := range rand.New(rand.NewPCG(seed, 0)).Perm(validators) {
		stakes[place] = max(1, uint64(weight(float64(rank))*averageStake))
	}
	return stakes, nil
}

func weightByRank(shape string, count float64) (func(rank float64) float64, error) {
	switch shape {
	case "solana":
		return func(rank float64) float64 { return solanaWeight((rank + 0.5) / count) }, nil
	case "zipf":
		return func(rank float64) float64 { return count / (rank + 1) }, nil
	case "giant": // One validator holds 30%, and the others share the rest equally.
		return func(rank float64) float64 {
			if rank == 0 {
				return (count - 1) * 3 / 7
			}
			return 1
		}, nil
	case "equal":
		return func(float64) float64 { return 1 }, nil
	}
	return nil, fmt.Errorf("no stake shape %q: choose from %s", shape, strings.Join(Shapes, ", "))
}

// solanaCurve is a rough fit to Solana's table of 2025: the stake, as a
// multiple of the mean, at each fraction of the way down the ranking. The
// largest 1% hold about a quarter, and the smaller half about 3%.
var solanaCurve = []struct{ fraction, weight float64 }{
	{0, 45}, {0.005, 22}, {0.02, 10.5}, {0.04, 6.8}, {0.07, 2.9}, {0.15, 0.8},
	{0.3, 0.53}, {0.5, 0.16}, {0.7, 0.063}, {0.9, 0.04}, {0.95, 0.01}, {1, 0.00001},
}

func solanaWeight(fraction float64) float64 {
	next := 1
	for solanaCurve[next].fraction < fraction {
		next++
	}
	from, to := solanaCurve[next-1], solanaCurve[next]
	return from.weight * math.Pow(to.weight/from.weight, (fraction-from.fraction)/(to.fraction-from.fraction))
}

// Read reads stakes, one integer a line. It skips blank lines and # comments.
func Read(file io.Reader) (stakes []uint64, err error) {
	lines := bufio.NewScanner(file)
	for number := 1; lines.Scan(); number++ {
		line := strings.TrimSpace(lines.Text())
		if line == "" || line[0] == '#' {
			continue
		}
		amount, err := strconv.ParseUint(line, 10, 63)
		if err != nil {
			return nil, fmt.Errorf("line %d: %q is not a stake", number, line)
		}
		stakes = append(stakes, amount)
	}
	return stakes, lines.Err()
}
