; Whatever is ordered can be executed, although those who order it never look inside it.

(push)
  (include "model/any-network.smt2")
  (include "model/protocol.smt2")
  (include "model/checking-one-table.smt2")
  (assert rule-check)
  (declare-const b Block)
  (declare-const a Block)

  (echo "proved: every ratified block is sound")
  (push) (assert (and (ratified b) (not (sound b)))) (check-sat) (pop)

  (define-fun held ((b Block)) Bool (or (= b genesis) (exists ((v Validator)) (and (honest v) (vouches v b)))))

  (echo "proved: one honest ledger node has both a ratified block's contents and the ledger to execute them on")
  (push) (assert (and (ratified b) (not (held b)))) (check-sat) (pop)

  ; By induction on height, from a block's parent to the block. So a node that has nothing can fetch the whole chain.
  (define-fun history-is-held ((b Block)) Bool (=> (and (ratified b) (extends b a)) (held a)))
  (echo "proved: so is every ancestor of a ratified block held")
  (assert (or (= b genesis) (history-is-held (parent b))))
  (assert (not (history-is-held b)))
  (check-sat)
(pop)

; Across a change, a certificate needs its share of each table that votes. Honesty is by table.
(push)
  (include "model/any-tables.smt2")
  (include "model/handover.smt2")
  (include "model/checking.smt2")
  (assert (and needs-old-quorum needs-new-quorum needs-joint-seal))

  (declare-fun over-a-third-of (Table Group) Bool)
  (declare-fun honest-member (Table Group) Validator)
  (assert (forall ((t Table) (g Group))
    (! (=> (and (established t) (over-a-third-of t g)) (and (honest-in t (honest-member t g)) (in (honest-member t g) g)))
       :pattern ((over-a-third-of t g)))))

  (declare-const b Block)
  (assert (forall ((t Table) (v Validator)) (=> (and (honest-in t v) (in v (checkers b))) (vouches v b))))
  (assert (forall ((t Table) (v Validator))
    (=> (honestly-signed t v Ratify b)
        (and (over-a-third-of (old (voters b)) (checkers b)) (over-a-third-of (new (voters b)) (checkers b))))))
  (assert (certified Ratify b))
  (define-fun held-in ((t Table)) Bool (exists ((v Validator)) (and (honest-in t v) (vouches v b))))

  (echo "proved: during a change, an honest ledger node of the old table can execute every ratified block")
  (push) (assert (not (held-in (old (voters b))))) (check-sat) (pop)

  (echo "proved: so can one of the new table, if that takes over, so the old ledger nodes may then be switched off")
  (push) (assert (and (established (new (voters b))) (not (held-in (new (voters b)))))) (check-sat) (pop)
(pop)

(include "model/small-network.smt2")
(include "model/protocol.smt2")
(include "model/checking-one-table.smt2")
(assert (and rule-once rule-lock rule-seal))

(echo "found: with the rule, a final block that an honest validator ratified without holding it")
(push)
  (assert (and rule-check (final b1) (honest v1) (signed v1 Ratify b1) (not (on-disk v1 b1))))
  (check-sat) (include "model/show.smt2")
(pop)

(echo "found: without it, a final block that is unsound, and that no ledger node holds")
(push)
  (assert (and (final b1) (not (sound b1)) (forall ((v Validator)) (not (on-disk v b1)))))
  (check-sat) (include "model/show.smt2")
(pop)
