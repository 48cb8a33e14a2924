; Only relays check desks' signatures before they ratify. Every other
; validator, honest or not, may ratify a block that holds a bad one.

(declare-const relays Group)
(declare-fun holds-bad-signature (Block) Bool)

(assert (not (holds-bad-signature genesis)))
(assert (forall ((v Validator) (b Block))
  (=> (and (honest v) (in v relays) (signed v Ratify b))
      (not (holds-bad-signature b)))))
