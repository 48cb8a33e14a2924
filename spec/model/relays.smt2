; A block is unsound if it holds a desk's bad signature, or results that executing
; its parent doesn't give. Only relays always check both before they ratify. Every
; other validator, honest or not, may ratify an unsound block.

(declare-const relays Group)
(declare-fun unsound (Block) Bool)

(assert (not (unsound genesis)))
(assert (forall ((v Validator) (b Block))
  (=> (and (honest v) (in v relays) (signed v Ratify b))
      (not (unsound b)))))
