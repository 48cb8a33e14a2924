; Why a Halt names the latest table that its signer knows. Nobody is faulty, and the blocks form one chain.

(set-option :smt.ematching false) ; It would follow parents for ever.
(include "model/small-tables.smt2")
(include "model/handover.smt2")
(include "model/restart.smt2")
(assert (and needs-old-quorum needs-new-quorum needs-joint-seal needs-the-very-parent (= (number second) 1) (= (number third) 2)))
(assert (forall ((b Block)) (=> (distinct b genesis) (and (certified Ratify b) (follows b) (establishes b)))))
(assert (forall ((t Table) (v Validator) (a Block) (b Block)) (and (checks t v b) (keeps-the-rules t v a b))))
(assert (and (= (parent b1) genesis) (= (parent b2) b1) (= (parent b3) b2) (= (parent b4) b3) (= (parent b5) b4) (= (parent b6) b5) (= (parent b7) b6)))

(echo "found: if a Halt counted though its signer knows a later table, receipts would be lost, with the whole old table halted")
(assert (forall ((b Block)) (and (halts-honestly v1 b) (halts-honestly v2 b))))
(assert (and (= base b3) (sealed b6) (= (next b1) (electorate first second)) (= (shown b3) b2) (= (next b3) (next b7) (alone second))))
(assert (and (= (tip v1) (tip v2) b3) (forall ((b Block)) (= (iteration b) 0))))
(check-sat)
