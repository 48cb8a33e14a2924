; Relays and leaves. A block is sound if every desk's signature in it is right, and its
; header has the results that executing its parent gives.
;
; A leaf has no ledger and no contents, so nothing here holds it back. Honest or not, it
; may ratify an unsound block: one from a captured committee, or an emergency block with
; false results, which a Request certificate validates as well as it does the true one.

(declare-const relays Group)
(declare-fun sound (Block) Bool)
(declare-fun on-disk (Validator Block) Bool) ; with its contents

(assert (sound genesis))
(assert (forall ((v Validator) (b Block))
  (=> (and (honest v) (in v relays) (signed v Ratify b))
      (and (sound b) (on-disk v b)))))
