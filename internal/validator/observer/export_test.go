package observer

// Checks returns how many checks of batches the observer remembers.
func (o *Observer) Checks() int {
	o.checks.mutex.Lock()
	defer o.checks.mutex.Unlock()
	return len(o.checks.byDigest)
}
