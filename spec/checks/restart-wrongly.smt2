; The model of a restart has runs, and each of its conditions is needed. First with four validators of any stakes, and five blocks.

(include "model/small-network.smt2")
(include "model/protocol.smt2")
(include "model/restart.smt2")
(assert (and rule-once rule-lock rule-seal))

(declare-const a Block)
(declare-const w Block)
(assert (and (ratified base) (> (* 2 (weight halters)) total) (not (quorum halters))))
(define-fun enough () Bool (<= (* 3 (weight faulty)) (- (* 3 (weight halters)) total)))
(define-fun by-tips () Bool (forall ((v Validator) (b Block)) (=> (and (honest v) (in v halters)) (halts-honestly v b))))
(define-fun loses () Bool (and (has-receipts a w) (not (extends base a))))

(echo "found: a restart by under two-thirds keeps a block that has receipts")
(push) (assert (and needs-the-very-parent enough by-tips (has-receipts a w) (= (height a) 2) (extends base a))) (check-sat) (pop)
(echo "found: with more faulty stake than the halters' less a third, receipts are lost")
(push) (assert (and needs-the-very-parent by-tips loses)) (check-sat) (pop)
(echo "found: if a lower iteration may stand in for a tip's parent, receipts are lost, with nobody faulty")
(push) (assert (and (not needs-the-very-parent) (= (weight faulty) 0) by-tips loses)) (check-sat) (pop)

(echo "found: a restart from the highest seal that a survivor has seen loses receipts, with nobody faulty")
(declare-fun saw-sealed (Validator Block) Bool)
(push)
  (assert (and (= (weight faulty) 0) (sealed base) loses (forall ((v Validator)) (saw-sealed v base))))
  (assert (forall ((v Validator) (b Block)) (=> (saw-sealed v b) (and (sealed b) (=> (in v halters) (as-good base b))))))
  (check-sat)
(pop)

(echo "found: if halters may go on voting for the old table, receipts are lost, with nobody faulty")
(declare-fun before-halting (Validator Block) Bool)
(push)
  (assert (and needs-the-very-parent (= (weight faulty) 0) loses))
  (assert (forall ((v Validator) (b Block)) (=> (and (in v halters) (before-halting v b)) (halts-honestly v b))))
  (check-sat)
(pop)

; Then with tables that change.
(reset)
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
