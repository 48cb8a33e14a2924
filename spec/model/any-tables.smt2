; Any number of validators, blocks and stake tables. All that is known of a table is what
; checks/quorums.smt2 proves from the arithmetic, and that only once it is established.

(declare-sort Validator 0)
(declare-sort Group 0)
(declare-sort Block 0)
(declare-sort Table 0)

(declare-const genesis Block)
(declare-const first Table)
(declare-fun in (Validator Group) Bool)
(declare-fun established (Table) Bool)
(declare-fun honest-in (Table Validator) Bool)
(declare-fun quorum-of (Table Group) Bool)

; Two quorums of an established table share a validator that is honest in it.
(declare-fun shared (Table Group Group) Validator)
(assert (forall ((t Table) (p Group) (q Group))
  (! (=> (and (established t) (quorum-of t p) (quorum-of t q))
         (let ((v (shared t p q))) (and (honest-in t v) (in v p) (in v q))))
     :pattern ((quorum-of t p) (quorum-of t q)))))
