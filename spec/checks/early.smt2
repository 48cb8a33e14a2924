; One vote may ratify a block of transfers and its closing block.

(push)
  (include "model/any-network.smt2")
  (include "model/early.smt2")
  (assert binds-to-parent)

  ; A group that has all of a quorum is a quorum.
  (declare-fun outsider (Group Group) Validator)
  (assert (forall ((p Group) (q Group))
    (! (=> (and (quorum p) (not (quorum q))) (and (in (outsider p q) p) (not (in (outsider p q) q)))) :pattern ((quorum p) (quorum q)))))

  (declare-const b Block)
  (declare-const b-parent Block)
  (assert (= b-parent (parent b)))

  ; Strike out the honest votes for blocks whose parents are never ratified. By this lemma no certificate is lost, and
  ; fewer votes break no rule. What is left is a run of model/protocol.smt2, so all that is proved of those holds.
  (echo "proved: a closing block that is ratified early has a ratified parent")
  (push) (assert (and (ratified b) (not (ratified (parent b))))) (check-sat) (pop)

  (include "model/early-return.smt2")

  (echo "proved: after a nonce in iteration 0, signing from two above it is clear of all that was forgotten")
  (push) (assert (and (= (iteration fresh) 0) (not (is-clear (+ (height fresh) 2))))) (check-sat) (pop)

  (echo "proved: after a nonce in any iteration, signing from four above it is")
  (push) (assert (not (is-clear (+ (height fresh) 4)))) (check-sat) (pop)
(pop)

(include "model/small-network.smt2")
(include "model/early.smt2")
(assert (and rule-once (= 1 (stake v1) (stake v2) (stake v3) (stake v4)) (= faulty (group false false false true))))

;   genesis - b1 - b3
;           \ b2 - b4
(assert (and (= genesis (parent b1) (parent b2)) (= (parent b3) b1) (= (parent b4) b2) (= 0 (iteration b1) (iteration b3))))

(echo "found: a closing block is ratified by early votes alone, and so is a rival of its parent")
(push) (assert (and binds-to-parent (ratified b3) (early v1 b3) (early v2 b3) (not (signed v3 Ratify b3)) (ratified b2))) (check-sat) (pop)

(echo "found: if an early vote doesn't bind to the parent, a closing block is ratified and another block has its parent's iteration")
(push) (assert (and (not binds-to-parent) (= (iteration b2) 0) (ratified b3) (ratified b2))) (check-sat) (pop)

(echo "found: an early vote for a block that loses bars its signer from the winner's closing block, which then needs a retry")
(push) (assert (and binds-to-parent (= 0 (iteration b2) (iteration b4)) (ratified b2) (signed v1 Ratify b3))) (check-sat) (pop)

(include "model/early-return.smt2")
(assert binds-to-parent)

(echo "found: a nonce in iteration 0")
(push) (assert (= (iteration fresh) 0)) (check-sat) (pop)

(echo "found: after a nonce in a higher iteration, two above it is too soon")
(push) (assert (not (is-clear (+ (height fresh) 2)))) (check-sat) (pop)
