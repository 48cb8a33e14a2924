package ledger

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledger/rowlog"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// A custodian is a ledger in which one member has many clients, and its newest checkpoint.
type custodian struct {
	*Ledger
	member uint64
	saved  Saved
	pieces ledgertest.Pieces
}

func (c *custodian) client(number int) instruction.Account {
	return instruction.Account{Member: c.member, ID: fmt.Sprint("client ", number*number)}
}

// newCustodian gives each client from none to four assets.
func newCustodian(clients int) *custodian {
	file, holdings, _ := world()
	c, random := &custodian{member: holdings[0].Account.Member, pieces: ledgertest.Pieces{}}, rand.New(rand.NewPCG(1, 1))
	var accounts []Account
	for number := range clients {
		accounts = append(accounts, Account{Account: c.client(number)})
		for _, asset := range []string{"CHF", "EUR", "GBP", "USD"}[:random.IntN(5)] {
			holdings = append(holdings, Holding{c.client(number), asset, 1 + random.Uint64N(1<<random.IntN(30))})
		}
	}
	var opening bytes.Buffer
	file.Opening = must.Get(WriteOpening(&opening, holdings, accounts...))
	c.Ledger = must.Get(Open(file, &opening, int64(opening.Len())))
	c.saved = c.Snapshot().SaveFirst(c.pieces.Keep)
	return c
}

// pay has some clients pay others, which starts and ends positions.
func (c *custodian) pay(count int) {
	height := int(c.tip().Height)
	block := Block{Time: int64(height)}
	for i := range count {
		in := instruction.Instruction{Kind: instruction.Pay, Ref: fmt.Sprint(height, "-", i), Expiry: 1000, From: c.client(61*i + height), To: c.client(59 * i), Currency: "CHF", Amount: 1}
		block.Bodies = append(block.Bodies, ledgertest.Body(in, nil))
	}
	c.Apply(block)
	c.Commit()
}

// save takes a checkpoint, which it saves after a further block, and returns the custodian's book.
func (c *custodian) save(laterPayments int) BookSummary {
	snapshot, previous := c.Snapshot(), c.saved
	c.pay(laterPayments)
	c.saved = snapshot.Save(previous, c.pieces.Keep)
	previous.Release()
	return c.saved.Books[slices.IndexFunc(c.saved.Books, func(book BookSummary) bool { return book.Member == c.member })]
}

// Marks fall within accounts, between them, and anywhere in a group.
func TestThePagesOfALongStatementAddUpWhereverTheyStart(t *testing.T) {
	c := newCustodian(2 * markEvery)
	c.pay(1)
	for c.save(500); c.save(500).Height != c.saved.Height; {
	}
	if stored := must.Get(c.saved.Summaries(uint64(c.saved.at.Time), c.pieces.Fetch)); !reflect.DeepEqual(stored, c.saved.Books) {
		t.Fatal("the books' summaries don't survive their encoding")
	}
	for _, book := range c.saved.Books {
		for _, size := range []int{5000, markEvery, markEvery + 1, 5 * markEvery} {
			sum := sha256.New()
			for skip, more := 0, true; more; skip += size {
				list, goesOn, err := c.List(c.saved.Checkpoint, book, skip, size, c.pieces.Fetch)
				must.Do(err)
				sum.Write(list)
				more = goesOn
			}
			if [32]byte(sum.Sum(nil)) != book.List {
				t.Errorf("member %d's pages of %d are not its list", book.Member, size)
			}
		}
	}
}

func TestALongListIsHashedInItsTurnAndKeepsItsHeightUntilThen(t *testing.T) {
	c := newCustodian(3 * markEvery)
	c.pay(1)
	last, hashed := c.save(100), 0
	for range 2 * MostTurns {
		switch book := c.save(100); {
		case book.Height == c.saved.Height && book.List != last.List:
			last, hashed = book, hashed+1
		case !reflect.DeepEqual(book, last):
			t.Fatalf("the list of height %d is said to be of %d", last.Height, book.Height)
		}
	}
	for range 1 + MostTurns {
		last = c.save(0)
	}
	if quiet := c.save(0); hashed != 2 || quiet.Height != c.saved.Height || quiet.List != last.List {
		t.Errorf("it was hashed %d times, and once it was quiet it was of height %d at %d", hashed, quiet.Height, c.saved.Height)
	}
}

// Otherwise a statement's time grows with the square of its length, and millions of positions outlast a client's 30 s.
func TestAPageOfAStatementIsMadeWithoutReadingTheWholeBook(t *testing.T) {
	c := newCustodian(300_000)
	c.pay(1)
	book, read := c.save(0), 0
	_, _, err := c.List(c.saved.Checkpoint, book, book.positions-1, 1, func(hash rowlog.Hash, room []byte) ([]byte, error) {
		read += len(c.pieces[hash])
		return c.pieces.Fetch(hash, room)
	})
	if whole := rowlog.SizeOf(c.saved.logs[positionsTable].Pieces()); err != nil || read > whole/2 {
		t.Errorf("%d bytes of %d were read for one position: %v", read, whole, err)
	}
}
