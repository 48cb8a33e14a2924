; A run in which closing blocks may be ratified early: before their parents are seen ratified.
;
; `signers` are those who are bound to a statement, whether or not they sent a signature for it.
; The faulty are bound to nothing, so they count for every statement.

(include "model/blocks.smt2")

(define-fun ratified ((b Block)) Bool (or (= b genesis) (quorum (signers Ratify b))))
(assert (forall ((v Validator) (b Block)) (! (=> (not (honest v)) (signed v Ratify b)) :pattern ((in v (signers Ratify b))))))

(declare-fun early (Validator Block) Bool)
; If this is false, an early vote says nothing of the parent.
(declare-const binds-to-parent Bool)
(assert (forall ((v Validator) (b Block))
  (! (=> (and (honest v) (signed v Ratify b))
         (and (distinct b genesis)
              (ite (early v b)
                   (and (= 0 (iteration b) (iteration (parent b))) (= 0 (mod (height b) 2)) (ratified (parent (parent b)))
                        (=> binds-to-parent (signed v Ratify (parent b))))
                   (ratified (parent b)))))
     :pattern ((in v (signers Ratify b)) (parent b)))))

(define-fun rule-once () Bool (forall ((v Validator) (a Block) (b Block))
  (not (and (honest v) (signed v Ratify a) (signed v Ratify b) (breaks-once a b)))))
