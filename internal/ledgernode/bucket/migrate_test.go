package bucket_test

import (
	"context"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/bucket"
	"github.com/tidewater-clearing/tidewater/internal/migration"
)

// Package migration imports the whole node, and so the tests inside package bucket can't import it.
func init() {
	bucket.Migrate = func(ctx context.Context, devnet string) error {
		_, err := migration.Run(ctx, devnet, "", migration.Options{})
		return err
	}
}
