package epoch

// Serials has the serial of the last amendment that the ledger has accepted from each authority, or 0 for none.
type Serials struct {
	// Table is for the operators' amendments of stakes and operators, and Upgrade for their upgrades.
	Table, Upgrade uint64
	// Rotations is by validator.
	Rotations map[uint32]uint64
}

// Before returns the After that a new amendment with these terms must have.
func (s Serials) Before(terms Terms) uint64 {
	switch terms := terms.(type) {
	case *SetStakes, *SetOperators, *SetBuilds, *SetRelays:
		return s.Table
	case *Upgrade:
		return s.Upgrade
	case *RotateKeys:
		return s.Rotations[uint32(terms.Validator)]
	case *Convict, *ReplaceOperatorKey:
	}
	return 0
}
