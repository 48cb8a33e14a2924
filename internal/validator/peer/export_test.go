package peer

// Crowd stands for leaves that have begun large messages and never finish them.
func (t *Transport) Crowd() { t.unfinished.Add(maxUnfinished) }
