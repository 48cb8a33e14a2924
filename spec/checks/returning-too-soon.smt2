; A validator can return, and neither condition of its return can be eased.

(include "model/small-network.smt2")
(include "model/protocol.smt2")
(include "model/returning.smt2")

; To keep the search short: equal stakes, one faulty validator, and this tree, with b5 anywhere.
;
;   genesis - b1 - b2 - b3
;                     \- b4
(assert (= 1 (stake v1) (stake v2) (stake v3) (stake v4)))
(assert (= faulty (group false false false true)))
(assert (and (= (parent b1) genesis) (= (parent b2) b1) (= (parent b3) (parent b4) b2)))

(echo "found: a validator that votes, loses its record, and later helps to seal a block")
(push)
  (assert (and ratifies-upwards (= gap 2) (sealed b3)))
  (assert (and (signed v1 Ratify b1) (signed v1 Seal b3) (< (record v1 Ratify b1) (record v1 Seal b3))))
  (check-sat) (include "model/show.smt2")
(pop)

(assert (and (sealed b3) (sealed b4)))

(echo "found: signing one above the nonce's block, two sealed blocks at one height")
(push) (assert (and ratifies-upwards (= gap 1))) (check-sat) (include "model/show.smt2") (pop)

(echo "found: if validators may go back and ratify at a lower height, the same")
(push) (assert (= gap 2)) (check-sat) (include "model/show.smt2") (pop)
