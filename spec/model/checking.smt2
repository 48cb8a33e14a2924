; Validators order, and ledger nodes check. A block is sound if every desk's signature in it
; is right, and its header has the results that executing its parent gives.
;
; No validator has a ledger, so none can tell whether a block is sound, or whether its
; contents exist at all. It goes by a certificate from ledger nodes: Check, or Execute for a
; closing block. The two say the same, so here they are one.

(declare-fun sound (Block) Bool)
(declare-fun on-disk (Validator Block) Bool)  ; its ledger node has the block's contents
(declare-fun executed (Validator Block) Bool) ; its ledger node has the ledger after the block
(declare-fun checkers (Block) Group)

(assert (sound genesis))
(define-fun vouches ((v Validator) (b Block)) Bool (and (sound b) (on-disk v b) (executed v (parent b))))
