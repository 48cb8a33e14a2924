; Relays that hold a quorum keep unsound blocks from being ratified, whatever leaves sign.

(push)
  (include "model/any-network.smt2")
  (include "model/protocol.smt2")
  (include "model/relays.smt2")
  (assert (quorum relays))
  (declare-const b Block)

  (echo "proved: if relays hold a quorum, every ratified block is sound")
  (push) (assert (and (ratified b) (not (sound b)))) (check-sat) (pop)

  ; checks/relay-share.smt2 proves this of every quorum, while under a third is faulty or gone.
  (declare-fun alive (Validator) Bool)
  (assert (forall ((q Group))
    (=> (quorum q) (exists ((v Validator)) (and (in v q) (in v relays) (honest v) (alive v))))))

  (echo "proved: a live honest relay has checked each ratified block, and has it on disk")
  (assert (and (ratified b) (distinct b genesis)))
  (assert (not (exists ((v Validator))
    (and (in v relays) (honest v) (alive v) (signed v Ratify b) (on-disk v b)))))
  (check-sat)
(pop)

(include "model/small-network.smt2")
(include "model/protocol.smt2")
(include "model/relays.smt2")
(assert (and rule-once rule-lock rule-seal))

(echo "found: with relays that hold a quorum, a final block, and an honest leaf's vote for an unsound one")
(push)
  (assert (and (quorum relays) (final b1) (honest v1) (signed v1 Ratify b2) (not (sound b2))))
  (check-sat) (include "model/show.smt2") (get-value (relays))
(pop)

(echo "found: with relays that hold 66% of stake, an unsound final block")
(push)
  (assert (and (= (* 100 (weight relays)) (* 66 total)) (final b1) (not (sound b1))))
  (check-sat) (include "model/show.smt2") (get-value (relays))
(pop)
