; Coming back. A validator starts, and then its nonce is ratified in `fresh`. `old` had a certificate before the start.
(declare-const fresh Block)
(declare-const old Block)
(declare-fun before (Validator Block) Bool)
(define-fun tip-of ((v Validator) (vote Block)) Int (- (height vote) (ite (early v vote) 2 1)))
(assert (and rule-once (quorum (signers Ratify fresh)) (quorum (signers Ratify old)) (= 1 (mod (height fresh) 2))))
(declare-const old-parent Block)
(assert (= old-parent (parent old)))
(assert (forall ((v Validator)) (=> (honest v) (and (not (before v fresh)) (=> (signed v Ratify old) (before v old))))))
; An early vote binds to the parent at once.
(assert (forall ((v Validator) (x Block)) (! (=> (and (before v x) (early v x)) (before v (parent x))) :pattern ((before v x) (parent x)))))
; No tip falls. Across records, that follows by induction on time from the claims below, as in checks/returning.smt2.
(assert (forall ((v Validator) (x Block))
  (=> (and (honest v) (signed v Ratify x) (before v x) (signed v Ratify fresh)) (< (tip-of v x) (height fresh)))))

; Before its start, the validator's tip was `old`. It may have attested that, and ratified up to the end of the next pair.
(define-fun is-clear ((from Int)) Bool
  (and (>= from (+ (height old) 2)) (> from (+ (height old) (ite (= 0 (mod (height old) 2)) 2 1)))))
