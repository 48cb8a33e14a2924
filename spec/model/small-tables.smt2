; Three tables, each of two validators with equal stakes, and seven blocks in any tree on the
; genesis block. Here the solver can exhibit a whole run. Nobody in it is faulty.

(declare-datatype Validator ((v1) (v2) (v3) (v4)))
(declare-datatype Group ((group (has-v1 Bool) (has-v2 Bool) (has-v3 Bool) (has-v4 Bool))))
(declare-datatype Block ((genesis) (b1) (b2) (b3) (b4) (b5) (b6) (b7)))
(declare-datatype Table ((first) (second) (third)))

(define-fun in ((v Validator) (g Group)) Bool
  (ite (= v v1) (has-v1 g) (ite (= v v2) (has-v2 g) (ite (= v v3) (has-v3 g) (has-v4 g)))))

(define-fun quorum-of ((t Table) (g Group)) Bool
  (ite (= t first) (and (in v1 g) (in v2 g))
       (ite (= t second) (and (in v3 g) (in v4 g))
            (and (in v1 g) (in v3 g)))))

(declare-fun established (Table) Bool)
(define-fun honest-in ((t Table) (v Validator)) Bool true)
