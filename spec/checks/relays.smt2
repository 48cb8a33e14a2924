; Relays that hold a quorum keep unsound blocks from being ratified.

(push)
  (include "model/any-network.smt2")
  (include "model/protocol.smt2")
  (include "model/relays.smt2")
  (assert (quorum relays))

  (echo "proved: if relays hold a quorum, no ratified block is unsound")
  (declare-const b Block)
  (assert (and (ratified b) (unsound b)))
  (check-sat)
(pop)

(include "model/small-network.smt2")
(include "model/protocol.smt2")
(include "model/relays.smt2")
(assert (and rule-once rule-lock rule-seal))

(echo "found: with relays that hold a quorum, a final block, and an honest vote for a bad one")
(push)
  (assert (and (quorum relays) (final b1) (honest v1) (signed v1 Ratify b2) (unsound b2)))
  (check-sat) (include "model/show.smt2") (get-value (relays))
(pop)

(echo "found: with relays that hold 66% of stake, an unsound final block")
(push)
  (assert (and (= (* 100 (weight relays)) (* 66 total)) (final b1) (unsound b1)))
  (check-sat) (include "model/show.smt2") (get-value (relays))
(pop)
