; The safety claims, for any number of validators, heights and iterations.
; A check asserts that its claim fails, and the solver shows that impossible.

(include "model/any-network.smt2")
(include "model/protocol.smt2")

(declare-const a Block)
(declare-const b Block)

; Lemmas about ancestry go by induction on height: the solver shows that each
; holds of any block b if it holds of b's parent, and then it is taken for all.

(define-fun ancestors-are-lower ((b Block)) Bool (forall ((x Block))
  (=> (extends b x) (or (= x b) (< (height x) (height b))))))
(echo "proved: lemma, ancestors are lower")
(push)
  (assert (or (= b genesis) (ancestors-are-lower (parent b))))
  (assert (not (ancestors-are-lower b)))
  (check-sat)
(pop)
(assert (forall ((b Block)) (ancestors-are-lower b)))

(define-fun ancestors-form-a-line ((b Block)) Bool (forall ((x Block) (y Block))
  (and (=> (and (extends b x) (extends x y)) (extends b y))
       (=> (and (extends b x) (extends b y)) (or (extends x y) (extends y x))))))
(echo "proved: lemma, a block's ancestors form a line")
(push)
  (assert (or (= b genesis) (ancestors-form-a-line (parent b))))
  (assert (not (ancestors-form-a-line b)))
  (check-sat)
(pop)

(define-fun ancestors-have-ratified-children ((b Block)) Bool (forall ((x Block))
  (=> (and (ratified b) (extends b x) (distinct x b))
      (exists ((child Block)) (and (quorum (signers Ratify child)) (= (parent child) x))))))
(echo "proved: lemma, every ancestor of a ratified block has a ratified child")
(push)
  (assert (or (= b genesis) (ancestors-have-ratified-children (parent b))))
  (assert (not (ancestors-have-ratified-children b)))
  (check-sat)
(pop)

; With Once and Lock alone

(assert (and rule-once rule-lock))

(push)
  (assert (forall ((b Block)) (ancestors-have-ratified-children b)))
  (echo "proved: an attested block is replaced only by a lower iteration")
  (push) (assert (not (replaced-only-by-lower a b))) (check-sat) (pop)
  (echo "proved: an attested iteration-0 block is never replaced")
  (push) (assert (not (iteration-0-stays a b))) (check-sat) (pop)
(pop)

; With all three rules

(assert rule-seal)

(define-fun extends-every-lower-seal ((b Block)) Bool (forall ((s Block))
  (=> (and (ratified b) (sealed s) (< (height s) (height b))) (extends b s))))
(echo "proved: lemma, a ratified block extends every sealed block below it")
(push)
  (assert (or (= b genesis) (extends-every-lower-seal (parent b))))
  (assert (not (extends-every-lower-seal b)))
  (check-sat)
(pop)
(assert (forall ((b Block)) (extends-every-lower-seal b)))
(assert (forall ((b Block)) (ancestors-form-a-line b)))

; A proof takes a block's results from its child, and two builds may give two children different results.
(echo "proved: an attested child of a sealed block stays, if no child of that block is ratified in a lower iteration")
(push)
  (assert (forall ((b Block)) (ancestors-have-ratified-children b)))
  (assert (not (first-child-stays a b)))
  (check-sat)
(pop)

(echo "proved: no two irrevocable blocks share a height")
(push) (assert (not (one-irrevocable-per-height a b))) (check-sat) (pop)

(echo "proved: all final blocks lie on one chain")
(push) (assert (not (one-final-chain a b))) (check-sat) (pop)
