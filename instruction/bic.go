package instruction

import "regexp"

// headOffice is the branch that a BIC of eight characters stands for.
const headOffice = "XXX"

var bicPattern = regexp.MustCompile(`^[A-Z0-9]{4}[A-Z]{2}[A-Z0-9]{5}$`)

// CheckBIC accepts a business identifier code (ISO 9362) in its full form of eleven characters, so that one firm has
// one spelling. It also accepts the empty string, since a BIC is optional.
func CheckBIC(bic string) error {
	if bic != "" && !bicPattern.MatchString(bic) {
		return invalid("bic", "%.16q is not a BIC of eleven characters, such as ALDRGB2LXXX", bic)
	}
	return nil
}

// FullBIC adds the head office's branch code, XXX, to a BIC of eight characters, and leaves any other text as it is.
func FullBIC(bic string) string {
	if bicPattern.MatchString(bic + headOffice) {
		return bic + headOffice
	}
	return bic
}
