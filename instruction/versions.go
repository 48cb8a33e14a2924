package instruction

// NewestField returns the field of the terms that needs the newest protocol version, and that version. The version is 0 if
// every one has them all.
func (in *Instruction) NewestField() (name string, version uint32) {
	switch {
	case in.BondTerms != nil && in.BondTerms.FaceDecimals > 0:
		return "face_decimals", 4
	case in.CutOffZone != "":
		return "cutoff_zone", 4
	case in.Lock != nil:
		return "agent", 4
	case in.Kind.IsForLock(), in.Kind >= Freeze:
		return "kind", 4
	case in.Role == Supervisor:
		return "role", 4
	case in.ClosingLeg:
		return "closing_leg", 3
	}
	return "", 0
}

// IsKnownIn reports whether a protocol version has all the fields of the terms.
func (in *Instruction) IsKnownIn(protocol uint32) bool {
	_, version := in.NewestField()
	return version <= protocol
}
