package access

import (
	"crypto/tls"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"
)

// rereadInterval is how often a certificate's files are read at most, so that callers can't keep the disk busy.
const rereadInterval = time.Second

// A Certificate is an operator's certificate for a node's API. It follows its files as they are renewed.
type Certificate struct {
	file, keyFile string
	log           *slog.Logger
	shown         atomic.Pointer[tls.Certificate]

	reading sync.Mutex
	readAt  time.Time
	failing bool
}

// OpenCertificate reads a certificate and its key from PEM files.
func OpenCertificate(file, keyFile string, log *slog.Logger) (*Certificate, error) {
	c := &Certificate{file: file, keyFile: keyFile, log: log}
	return c, c.read()
}

func (c *Certificate) read() error {
	c.readAt = time.Now()
	pair, err := tls.LoadX509KeyPair(c.file, c.keyFile)
	if err == nil {
		c.shown.Store(&pair)
	}
	return err
}

// Current returns the last pair that could be used. A renewal writes two files, so for a moment they may not fit.
func (c *Certificate) Current() *tls.Certificate {
	if !c.reading.TryLock() {
		return c.shown.Load()
	}
	defer c.reading.Unlock()
	if time.Since(c.readAt) >= rereadInterval {
		err := c.read()
		if err != nil && !c.failing {
			c.log.Warn("the API's certificate can't be read again, so the old one is still shown", "file", c.file, "error", err)
		}
		c.failing = err != nil
	}
	return c.shown.Load()
}
