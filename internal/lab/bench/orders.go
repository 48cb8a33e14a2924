package bench

import (
	"encoding/gob"
	"errors"
	"io"
	"os"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
)

// ordersAtOnce is how many orders a sender holds in memory before they are due.
const ordersAtOnce = 256

// An order is an instruction that a desk is to send, with its row.
type order struct {
	workload.Sending
	Transfer workload.Transfer
}

// An orderFile keeps the orders on disk until they are nearly due. So a desk's memory, and the garbage collector's
// work while waits are measured, don't grow with the length of the run.
type orderFile struct{ *os.File }

// newOrderFile makes a file without a name, which vanishes however the run ends.
func newOrderFile(dir string) (orderFile, error) {
	file, err := os.CreateTemp(dir, "orders-")
	if err != nil {
		return orderFile{}, err
	}
	return orderFile{file}, os.Remove(file.Name())
}

// add writes one sender's orders, and returns the means to read them back.
func (f orderFile) add(rows []workload.Transfer, sendings []workload.Sending) (orderStream, error) {
	start, err := f.Seek(0, io.SeekCurrent)
	encoder, orders := gob.NewEncoder(f), make([]order, ordersAtOnce)
	for some := range slices.Chunk(sendings, ordersAtOnce) {
		for index, sending := range some {
			orders[index] = order{sending, rows[sending.Row]}
		}
		if err := encoder.Encode(orders[:len(some)]); err != nil {
			return orderStream{}, err
		}
	}
	end, unknown := f.Seek(0, io.SeekCurrent)
	return orderStream{*io.NewSectionReader(f, start, end-start)}, errors.Join(err, unknown)
}

// An orderStream is one sender's orders, by when they are due.
type orderStream struct{ section io.SectionReader }

// each visits the orders from the first, until visit returns false.
func (s orderStream) each(visit func(*order) bool) error {
	for decoder := gob.NewDecoder(&s.section); ; {
		var orders []order
		if err := decoder.Decode(&orders); err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
		for index := range orders {
			if !visit(&orders[index]) {
				return nil
			}
		}
	}
}
