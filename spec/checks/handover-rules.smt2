; The model of a handover has runs, and each of its conditions is needed, even with nobody faulty.
; Each check gives the tree of blocks, and the solver finds the electorates and the votes.

(set-option :smt.ematching false) ; It would follow parents for ever.
(include "model/small-tables.smt2")
(include "model/handover.smt2")

(assert (and (= (number second) 1) (= (number third) 2)))
(assert (forall ((b Block)) (=> (distinct b genesis) (and (certified Ratify b) (follows b) (establishes b)))))
(assert (forall ((t Table) (v Validator) (a Block) (b Block)) (and (checks t v b) (keeps-the-rules t v a b))))

(define-fun parents ((p1 Block) (p2 Block) (p3 Block) (p4 Block) (p5 Block) (p6 Block) (p7 Block)) Bool
  (and (= (parent b1) p1) (= (parent b2) p2) (= (parent b3) p3) (= (parent b4) p4)
       (= (parent b5) p5) (= (parent b6) p6) (= (parent b7) p7)))

(echo "found: with every condition, two changes in a row, and a block sealed by the third table alone")
(push)
  (assert (and needs-old-quorum needs-new-quorum needs-joint-seal))
  (assert (and (parents genesis b1 b2 b3 b4 b5 b6) (sealed b7) (= (voters b7) (alone third))))
  (check-sat) (include "model/show-tables.smt2")
(pop)

(echo "found: with every condition, a change starts, and yet a fork without it is sealed")
(push)
  (assert (and needs-old-quorum needs-new-quorum needs-joint-seal))
  (assert (and (parents genesis b1 genesis b3 b4 b5 b6) (joint (voters b2)) (sealed b7) (= (next b7) (alone first))))
  (check-sat) (include "model/show-tables.smt2")
(pop)

(echo "found: without the old table's quorum, two sealed blocks at one height")
(push)
  (assert (and needs-new-quorum needs-joint-seal))
  (assert (and (parents genesis b1 genesis b3 b4 b5 b6) (sealed b2) (sealed b4)))
  (check-sat) (include "model/show-tables.smt2")
(pop)

(echo "found: without the new table's quorum, two sealed blocks at one height")
(push)
  (assert (and needs-old-quorum needs-joint-seal))
  (assert (and (parents genesis b1 b2 b3 b2 b5 b6) (sealed b4) (sealed b6)))
  (check-sat) (include "model/show-tables.smt2")
(pop)

(echo "found: if the old table retires on a joint Ratify certificate instead of a seal, two sealed forks")
(push)
  (assert (and needs-old-quorum needs-new-quorum))
  (assert (and (parents genesis b1 b2 b3 genesis b5 b6) (sealed b4) (sealed b7)))
  (check-sat) (include "model/show-tables.smt2")
(pop)
