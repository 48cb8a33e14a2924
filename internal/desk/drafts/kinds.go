package drafts

import "github.com/tidewater-clearing/tidewater/instruction"

// ownFields reads the fields that only one kind has, or that it uses in a way of its own.
func (r *reader) ownFields(in *instruction.Instruction) {
	switch in.Kind {
	case instruction.Admit:
		in.SubjectName = r.fields["name"]
	case instruction.AddHoliday:
		in.Date = r.date("date")
	case instruction.SetCutOffs:
		in.Date, in.CutOffs = r.date("date"), instruction.CutOffs{DvP: r.timeOfDay("dvp_cutoff"), FoP: r.timeOfDay("fop_cutoff")}
		in.CutOffZone = r.fields["cutoff_zone"]
	case instruction.Modify:
		if r.fields["priority"] != "" {
			in.Change.Priority = new(in.Schedule.Priority)
		}
		if r.fields["partial"] != "" {
			in.Change.Partial = new(in.Schedule.Partial)
		}
		in.Schedule.Priority, in.Schedule.Partial = instruction.Normal, false
	case instruction.Register:
		if !instruction.IsCurrency(in.Asset) {
			in.BondTerms = &instruction.BondTerms{Currency: in.Currency, Maturity: r.date("maturity"), Minimum: r.number("minimum"), Multiple: r.number("multiple")}
			in.BondTerms.FaceDecimals = uint8(min(r.number("face_decimals"), instruction.MaxFaceDecimals+1))
			in.Currency = ""
		}
	}
}
