package netting

import "slices"

// Protocol versions 2 and 3 net one window at a time, with Choose. Its results and its counts of steps must never change.

// A Choice says, for each candidate, whether it is to settle, and whether it was put off for the sake of those with
// priority. A claim is neither.
type Choice struct {
	Taken, PutOff []bool
	// Steps is how many were spent.
	Steps int
}

// mostChosen is how many candidates Choose considers.
const mostChosen = 1 << 17

// Choose decides which candidates to settle. They come in order of precedence.
func Choose(candidates []Candidate, balances []int64, effort Effort) Choice {
	s := newSolver(candidates, balances, mostChosen, nil)
	s.effort = effort
	s.takeByValue(balances)
	s.takeFurther()
	putOff := slices.Clone(s.taken)
	undecided, changed := s.protect()
	if changed {
		s.takeFurther()
	}
	s.holdBack(undecided)
	for number, candidate := range candidates {
		s.taken[number] = s.taken[number] && candidate.Standing != Claim
		putOff[number] = putOff[number] && !s.taken[number]
	}
	return Choice{s.taken, putOff, s.spent}
}
