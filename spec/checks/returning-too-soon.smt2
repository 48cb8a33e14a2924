; A validator can return, and no condition of its return can be eased.

(include "model/small-network.smt2")
(include "model/protocol.smt2")
(include "model/returning.smt2")

; To keep the search short: equal stakes, one faulty validator, and a given tree.
(assert (= 1 (stake v1) (stake v2) (stake v3) (stake v4)))
(assert (= faulty (group false false false true)))

; The nonce is in a block of transfers, so one above it is that block's closing height.
;
;   genesis - b1 (iteration 0) - b3
;           \ b2 (iteration 1) - b4
(echo "found: signing at the closing height just above the nonce, an attested iteration 0 is replaced")
(push)
  (assert (and (= genesis (parent b1) (parent b2)) (= (parent b3) b1) (= (parent b4) b2)))
  (assert (and (= 0 (iteration b1) (iteration b3)) (= 1 (iteration b2) (iteration b4))))
  (assert (and ratifies-upwards nonce-needs-ratifying (= gap 1) (attested b1) (sealed b4)))
  (check-sat) (include "model/show.smt2")
(pop)

;   genesis - b1 - b2 - b3      with b5 anywhere
;                     \ b4
(assert (and (= (parent b1) genesis) (= (parent b2) b1) (= (parent b3) (parent b4) b2)))

(echo "found: a validator that votes, loses its record, and later helps to seal a block")
(push)
  (assert (and ratifies-upwards nonce-needs-ratifying (= gap 2) (sealed b3)))
  (assert (and (signed v1 Ratify b1) (signed v1 Seal b3) (< (record v1 Ratify b1) (record v1 Seal b3))))
  (check-sat) (include "model/show.smt2")
(pop)

(assert (and (sealed b3) (sealed b4)))

(echo "found: signing one above the nonce's block, two sealed blocks at one height")
(push) (assert (and ratifies-upwards nonce-needs-ratifying (= gap 1))) (check-sat) (include "model/show.smt2") (pop)

(echo "found: if validators may go back and ratify at a lower height, the same")
(push) (assert (and nonce-needs-ratifying (= gap 2))) (check-sat) (include "model/show.smt2") (pop)

(echo "found: if a committee's certificate will do for the nonce, the same")
(push)
  (assert (and ratifies-upwards (= gap 2) (= (parent b5) genesis)))
  (assert (forall ((v Validator) (k Kind) (b Block)) (= (nonce-block v k b) b5)))
  (check-sat) (include "model/show.smt2")
(pop)
