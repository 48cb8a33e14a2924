; Four validators with any positive stakes, and five blocks in any tree on the
; genesis block. Here the solver can exhibit a whole run.

(declare-datatype Validator ((v1) (v2) (v3) (v4)))
(declare-datatype Group ((group (has-v1 Bool) (has-v2 Bool) (has-v3 Bool) (has-v4 Bool))))
(declare-datatype Block ((genesis) (b1) (b2) (b3) (b4) (b5)))

(define-fun in ((v Validator) (g Group)) Bool
  (ite (= v v1) (has-v1 g) (ite (= v v2) (has-v2 g) (ite (= v v3) (has-v3 g) (has-v4 g)))))

(declare-fun stake (Validator) Int)
(assert (and (> (stake v1) 0) (> (stake v2) 0) (> (stake v3) 0) (> (stake v4) 0)))

(define-fun weight ((g Group)) Int
  (+ (ite (has-v1 g) (stake v1) 0) (ite (has-v2 g) (stake v2) 0)
     (ite (has-v3 g) (stake v3) 0) (ite (has-v4 g) (stake v4) 0)))
(define-fun total () Int (weight (group true true true true)))
(define-fun quorum ((g Group)) Bool (> (* 3 (weight g)) (* 2 total)))
(define-fun over-a-third ((g Group)) Bool (> (* 3 (weight g)) total))

(declare-const faulty Group)
(assert (< (* 3 (weight faulty)) total))
(define-fun honest ((v Validator)) Bool (not (in v faulty)))
