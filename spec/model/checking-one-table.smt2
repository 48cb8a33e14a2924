; The rule that ties ordering to checking, while there is one stake table.

(include "model/checking.smt2")

(assert (forall ((v Validator) (b Block)) (=> (and (honest v) (in v (checkers b))) (vouches v b))))

; It is named so that a check can leave it out. The genesis may ask for more than a third, never less.
(define-fun rule-check () Bool (forall ((v Validator) (b Block))
  (=> (and (honest v) (signed v Ratify b)) (over-a-third (checkers b)))))
