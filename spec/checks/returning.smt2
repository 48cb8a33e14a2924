; Validators that lose their records still keep the signing rules, so the
; proofs of checks/safety.smt2 cover them.

(include "model/any-network.smt2")
(include "model/protocol.smt2")
(include "model/returning.smt2")
(assert (and ratifies-upwards nonce-needs-ratifying (= gap 2)))

; Why it works: the nonce's quorum shares an honest validator with the quorum
; of any block ratified before the loss, and that validator's heights don't go
; down. But it may have lost its own record in between, so this goes by
; induction on time.
(define-fun never-lower ((v Validator) (a Block) (b Block)) Bool
  (=> (and (honest v) (signed v Ratify a) (signed v Ratify b)
           (< (signed-at v Ratify a) (signed-at v Ratify b)))
      (<= (height a) (height b))))

(declare-const v Validator)
(declare-const a Block)
(declare-const b Block)
(declare-const j Kind)
(declare-const k Kind)

; Names for the blocks that the argument looks at, which is all the help the solver needs.
(declare-const a-parent Block)
(declare-const b-nonce Block)
(assert (and (= a-parent (parent a)) (= b-nonce (nonce-block v k b))))

(echo "proved: an Attest or Seal certificate will do for the nonce, since it shows its block ratified")
(push) (assert (and (attested b) (not (ratified b)))) (check-sat) (pop)

(echo "proved: lemma, the height at which a validator ratifies never goes down, even across records")
(push)
  (assert (forall ((u Validator) (x Block) (y Block))
    (=> (< (signed-at u Ratify y) (signed-at v Ratify b)) (never-lower u x y))))
  (assert (and (= k Ratify) (not (never-lower v a b))))
  (check-sat)
(pop)
(assert (forall ((u Validator) (x Block) (y Block)) (never-lower u x y)))

; A forgotten Attest must be two heights down, because Lock spans two heights.
(define-fun clear-of-forgotten ((v Validator) (j Kind) (a Block) (k Kind) (b Block)) Bool
  (=> (and (honest v) (signed v j a) (signed v k b) (< (record v j a) (record v k b)))
      (>= (height b) (+ (height a) (ite (= j Ratify) 1 2)))))
(echo "proved: lemma, every vote is above the votes that its signer has forgotten")
(push) (assert (not (clear-of-forgotten v j a k b))) (check-sat) (pop)
(assert (forall ((v Validator) (j Kind) (a Block) (k Kind) (b Block)) (clear-of-forgotten v j a k b)))

(echo "proved: signing two above the nonce's block keeps Once")
(push) (assert (not rule-once)) (check-sat) (pop)

(echo "proved: signing two above the nonce's block keeps Lock")
(push) (assert (not rule-lock)) (check-sat) (pop)

(echo "proved: signing two above the nonce's block keeps Seal")
(push) (assert (not rule-seal)) (check-sat) (pop)
