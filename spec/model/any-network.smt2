; Any number of validators and blocks. All that is known of stake is what
; checks/quorums.smt2 proves from the arithmetic.

(declare-sort Validator 0)
(declare-sort Group 0) ; a set of validators
(declare-sort Block 0)

(declare-const genesis Block)
(declare-fun honest (Validator) Bool)
(declare-fun in (Validator Group) Bool)
(declare-fun quorum (Group) Bool)

; Two quorums share an honest validator.
(declare-fun shared (Group Group) Validator)
(assert (forall ((p Group) (q Group))
  (! (=> (and (quorum p) (quorum q))
         (and (honest (shared p q)) (in (shared p q) p) (in (shared p q) q)))
     :pattern ((quorum p) (quorum q)))))

; A group with over a third of stake has an honest member.
(declare-fun over-a-third (Group) Bool)
(declare-fun honest-member (Group) Validator)
(assert (forall ((g Group))
  (! (=> (over-a-third g) (and (honest (honest-member g)) (in (honest-member g) g)))
     :pattern ((over-a-third g)))))
