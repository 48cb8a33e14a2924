; No vote that an honest validator has signed stands in the way of the next height, for
; any number of validators, heights and iterations.

(include "model/any-network.smt2")
(include "model/protocol.smt2")
(include "model/checking-one-table.smt2")
(include "model/closing.smt2")
(assert (and rule-once rule-lock rule-seal rule-inherit rule-check))

(declare-const v Validator)
(declare-const tip Block)
(declare-const next Block)
(declare-const earlier Block)
(declare-const earlier-parent Block) ; A name for it is all the help that the solver needs.
(assert (and (honest v) (distinct next genesis) (= (parent next) tip) (= earlier-parent (parent earlier))))

(echo "proved: an honest validator ratifies only sound closing blocks")
(push) (assert (and (signed v Ratify next) (closing next) (not (sound next)))) (check-sat) (pop)

(echo "proved: every honest validator may ratify the closing block of the best tip")
(push) (assert (and (best tip) (closing next) (sound next) (barred v earlier next))) (check-sat) (pop)

(echo "proved: every honest validator may ratify a child of the best tip, in an iteration that is new to it")
(push)
  (assert (and (best tip) (barred v earlier next)))
  (assert (not (and (signed v Ratify earlier) (= (height earlier) (height next)) (= (iteration earlier) (iteration next)))))
  (check-sat)
(pop)

; Why a block of transfers needs no Seal of its own. Say that some quorum would have been free to sign one.
(echo "proved: if a block of transfers could have been sealed, every honest validator may seal its closing block")
(push)
  (declare-const free Group)
  (assert (quorum free))
  (assert (forall ((u Validator) (b Block))
    (not (and (honest u) (in u free) (signed u Ratify b) (breaks-seal tip b)))))
  (assert (and (closing next) (sound next) (signed v Ratify earlier) (breaks-seal next earlier)))
  (check-sat)
(pop)
