; A run is the set of all votes ever signed. The signing rules hold in either
; order, so time, delivery and fork choice play no part: every schedule is
; covered. Faulty validators sign anything, and anyone proposes anything.

(include "model/blocks.smt2")

; Certificates

(define-fun ratified ((b Block)) Bool (or (= b genesis) (quorum (signers Ratify b))))
(define-fun sealed ((b Block)) Bool (quorum (signers Seal b)))
(define-fun attested ((b Block)) Bool (or (quorum (signers Attest b)) (sealed b)))

; Honest validators

(assert (forall ((v Validator) (b Block))
  (! (=> (and (honest v) (signed v Ratify b)) (and (distinct b genesis) (ratified (parent b))))
     :pattern ((in v (signers Ratify b)) (parent b)))))
(assert (forall ((v Validator) (b Block))
  (=> (and (honest v) (signed v Attest b)) (ratified b))))
(assert (forall ((v Validator) (b Block))
  (=> (and (honest v) (signed v Seal b)) (signed v Attest b))))

; The rules are named, not asserted, so that a check can leave one out.
(define-fun rule-once () Bool (forall ((v Validator) (a Block) (b Block))
  (not (and (honest v) (signed v Ratify a) (signed v Ratify b) (breaks-once a b)))))
(define-fun rule-lock () Bool (forall ((v Validator) (a Block) (b Block))
  (not (and (honest v) (signed v Attest a) (signed v Ratify b) (breaks-lock a b)))))
(define-fun rule-seal () Bool (forall ((v Validator) (a Block) (b Block))
  (not (and (honest v) (signed v Seal a) (signed v Ratify b) (breaks-seal a b)))))

(include "model/claims.smt2")
