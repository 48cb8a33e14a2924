; With two builds, ledger nodes may certify two closing blocks for one parent. So nothing is assumed here
; of which closing blocks are sound, or of their iterations.

(push)
  (include "model/any-network.smt2")
  (include "model/protocol.smt2")
  (include "model/checking-one-table.smt2")
  (include "model/closing.smt2")
  (assert (and rule-once rule-lock rule-seal))

  (declare-const v Validator)
  (declare-const tip Block)
  (declare-const retry Block)
  (declare-const earlier Block)
  (declare-const earlier-parent Block)
  (assert (and (honest v) (distinct retry genesis) (= (parent retry) tip) (= earlier-parent (parent earlier))))

  (echo "proved: whatever closing blocks it has ratified, every honest validator may ratify a retry in a new iteration")
  (assert (and (best tip) (closing retry) (barred v earlier retry)))
  (assert (not (and (signed v Ratify earlier) (= (height earlier) (height retry)) (= (iteration earlier) (iteration retry)))))
  (check-sat)
(pop)

(include "model/small-network.smt2")
(include "model/protocol.smt2")
(include "model/checking-one-table.smt2")
(include "model/closing.smt2")
(assert (and rule-once rule-lock rule-seal))

; Nobody is faulty. b2 and b3 are the two builds' closing blocks of b1, and b4 is the retry.
(assert (and (= 25 (stake v1) (stake v2) (stake v3) (stake v4)) (= faulty (group false false false false))))
(assert (and (= (parent b1) genesis) (= b1 (parent b2) (parent b3) (parent b4)) (= (iteration b1) (iteration b2) (iteration b3))))
(assert (and (signed v1 Ratify b2) (signed v2 Ratify b2) (signed v3 Ratify b3) (signed v4 Ratify b3)))

(echo "proved: validators that are split between two closing blocks never ratify one of that iteration")
(push) (assert (and (= (iteration b4) (iteration b2)) (or (ratified b2) (ratified b3) (ratified b4)))) (check-sat) (pop)

(echo "found: they ratify a retry, and the seal of its child makes the block of transfers final")
(push) (assert (and (= (parent b5) b4) (sealed b5) (final b1))) (check-sat) (include "model/show.smt2") (pop)
