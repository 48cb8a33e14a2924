; The model has runs, and each signing rule is needed.

(include "model/small-network.smt2")
(include "model/protocol.smt2")

(declare-const a Block)
(declare-const b Block)

(echo "proved: the small network is one of those that the proofs cover")
(push)
  (declare-const p Group)
  (declare-const q Group)
  (assert (and (quorum p) (quorum q)))
  (assert (not (exists ((v Validator)) (and (honest v) (in v p) (in v q)))))
  (check-sat)
(pop)

(echo "proved: there too, a group with over a third has an honest member")
(push)
  (declare-const g Group)
  (assert (and (over-a-third g) (not (exists ((v Validator)) (and (honest v) (in v g))))))
  (check-sat)
(pop)

(push)
  (assert (and rule-once rule-lock rule-seal (not (honest v4))))

  (echo "found: with every rule, a final block at height 3")
  (push) (assert (and (final a) (= (height a) 3))) (check-sat) (include "model/show.smt2") (pop)

  (echo "found: with every rule, an attested block replaced by a lower iteration")
  (push)
    (assert (and (attested a) (final b) (distinct a b) (= (height a) (height b))))
    (check-sat) (include "model/show.smt2")
  (pop)

  (echo "found: with every rule, a sealed block's attested child replaced, so not every such child proves its results")
  (push)
    (assert (and (attested a) (sealed (parent a)) (final b) (distinct a b) (= (height a) (height b))))
    (check-sat) (include "model/show.smt2")
  (pop)
(pop)

(assert (and (final a) (final b) (not (one-final-chain a b))))

(echo "found: without Once, two final chains")
(push) (assert (and rule-lock rule-seal)) (check-sat) (include "model/show.smt2") (pop)

(echo "found: without Lock, two final chains")
(push) (assert (and rule-once rule-seal)) (check-sat) (include "model/show.smt2") (pop)

(echo "found: without Seal, two final chains")
(push) (assert (and rule-once rule-lock)) (check-sat) (include "model/show.smt2") (pop)
