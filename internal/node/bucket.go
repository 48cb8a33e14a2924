package node

import (
	"context"
	"strings"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/bucket"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/storage/objects"
)

// bucketLink is a ledger node's bucket. It is zero for a node that has none.
type bucketLink struct {
	bucket *bucket.Bucket
	keeper *bucket.Keeper
	// stop ends its requests.
	stop context.CancelFunc
}

// prepareBucket reads the bucket's key, and makes no request. So a store that is slow or down blocks no start.
func (l *ledgerProcess) prepareBucket() error {
	settings := l.Home.Bucket
	if !settings.IsSet() {
		return nil
	}
	key, err := settings.ReadKey()
	if err != nil {
		return err
	}
	in, err := objects.NewS3(settings.Settings)
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancel(context.Background())
	l.older = bucketLink{bucket: bucket.Open(ctx, in, l.network, key), stop: stop}
	return nil
}

func (b bucketLink) id() store.BucketID {
	if b.bucket == nil {
		return store.BucketID{}
	}
	return b.bucket.ID()
}

// openBucket follows the opening of the ledger node.
func (l *ledgerProcess) openBucket() (err error) {
	if l.older.bucket != nil {
		l.older.keeper, err = l.older.bucket.Keep(bucket.Config{
			Replica: l.node.Replica(), Store: l.node.Store(), Log: l.log, Slowdown: func() float64 { return l.pressure.Reading().Slowdown() },
		})
	}
	return err
}

func (l *ledgerProcess) keepBucket(ctx context.Context) error {
	if l.older.keeper == nil {
		return nil
	}
	defer context.AfterFunc(ctx, l.older.stop)()
	keep := func() error { l.older.keeper.Run(); return nil }
	if low := l.loop.lanes.background; low != nil {
		return low.run(keep)
	}
	return keep()
}

// qualify adds what is wrong with the bucket to the reason in a status.
func (b bucketLink) qualify(reason string) string {
	if b.keeper == nil {
		return reason
	}
	return strings.Trim(reason+"; "+b.keeper.Status().Reason(), "; ")
}

func (m *metrics) watchBucket(k *bucket.Keeper) {
	if k == nil {
		return
	}
	m.gauge("bucket_height", "The height up to which the bucket has the history in volumes.", nil, func() uint64 { return k.Status().Height })
	m.gauge("bucket_newest_height", "The height up to which the bucket has every block, with its signatures.", nil, func() uint64 { return k.Status().Newest })
	m.gauge("bucket_offloaded_height", "The height up to which blocks have left the disk.", nil, func() uint64 { return k.Status().Offloaded })
	m.gauge("bucket_volumes", "Volumes in the bucket.", nil, func() uint64 { return k.Status().Volumes })
	m.gauge("bucket_scrubbed_volumes", "Volumes that the present scrub has checked.", nil, func() uint64 { return k.Status().Scrubbed })
	m.gauge("bucket_damaged_objects", "Objects that are damaged or missing, and yet to be made again.", nil, func() uint64 { return k.Status().Damaged })
	m.gauge("bucket_failing", "1 if the last try at some work with the bucket failed.", nil, func() uint64 { return oneIf(k.Status().Failure != "") })
	m.counter("bucket_requests_total", "Requests to the bucket.", nil, func() uint64 { return k.Traffic().Requests })
	m.counter("bucket_failed_requests_total", "Requests that the store refused or did not answer.", nil, func() uint64 { return k.Traffic().Failures })
	m.counter("bucket_read_bytes_total", "Bytes read from the bucket.", nil, func() uint64 { return k.Traffic().ReadBytes })
	m.counter("bucket_written_bytes_total", "Bytes written to the bucket.", nil, func() uint64 { return k.Traffic().WrittenBytes })
}
