package csvfile

import (
	"regexp"
	"time"
)

// dateLayouts have only one reading each.
var dateLayouts = []string{time.DateOnly, "2006/1/2", "2.1.2006", "2 Jan 2006", "2-Jan-2006"}

var dayOrMonthFirst = regexp.MustCompile(`^\d\d?[/-]\d\d?[/-]\d+$`)

// Date returns a field as 2027-01-05 if it is a date that a spreadsheet has rewritten. It leaves any other text as it is.
func (r *Row) Date(column string) string {
	text := r.Trimmed(column)
	for _, layout := range dateLayouts {
		if date, err := time.Parse(layout, text); err == nil {
			return date.Format(time.DateOnly)
		}
	}
	if dayOrMonthFirst.MatchString(text) {
		r.Fail(column, "is in a form that has the day first in some countries and the month in others; format the column as YYYY-MM-DD")
	}
	return text
}
