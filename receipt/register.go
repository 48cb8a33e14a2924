package receipt

import "github.com/tidewater-clearing/tidewater/instruction"

// DescribeBondTerms lists a bond's terms, which may be nil.
func DescribeBondTerms(terms *instruction.BondTerms) []Field {
	if terms == nil {
		return nil
	}
	fields := fieldList{{"currency", terms.Currency}}
	fields.add(terms.Maturity != 0, "maturity", terms.Maturity.String())
	fields.add(terms.FaceDecimals > 0, "face_decimals", decimal(uint64(terms.FaceDecimals)))
	return append(fields, Field{"minimum", decimal(terms.Minimum)}, Field{"multiple", decimal(terms.Multiple)})
}
