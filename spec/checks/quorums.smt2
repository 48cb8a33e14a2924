; The two facts about stake that the other proofs use. Any two groups p and q,
; of any number of validators, split all stake into these eight sums.

(declare-const honest-both Int)    (declare-const faulty-both Int)
(declare-const honest-only-p Int)  (declare-const faulty-only-p Int)
(declare-const honest-only-q Int)  (declare-const faulty-only-q Int)
(declare-const honest-neither Int) (declare-const faulty-neither Int)
(assert (and (>= honest-both 0) (>= honest-only-p 0) (>= honest-only-q 0) (>= honest-neither 0)
             (>= faulty-both 0) (>= faulty-only-p 0) (>= faulty-only-q 0) (>= faulty-neither 0)))

(define-fun p () Int (+ honest-both faulty-both honest-only-p faulty-only-p))
(define-fun q () Int (+ honest-both faulty-both honest-only-q faulty-only-q))
(define-fun faulty () Int (+ faulty-both faulty-only-p faulty-only-q faulty-neither))
(define-fun total () Int (+ faulty honest-both honest-only-p honest-only-q honest-neither))
(define-fun quorum ((weight Int)) Bool (> (* 3 weight) (* 2 total)))

(echo "proved: with under a third of stake faulty, a group with over a third has an honest member")
(push)
  (assert (and (< (* 3 faulty) total) (> (* 3 p) total) (= 0 honest-both honest-only-p)))
  (check-sat)
(pop)

(assert (and (quorum p) (quorum q) (= honest-both 0)))

(echo "proved: with under a third of stake faulty, two quorums share an honest validator")
(push) (assert (< (* 3 faulty) total)) (check-sat) (pop)

(echo "found: with 34% faulty, two quorums that share none")
(push) (assert (= (* 100 faulty) (* 34 total))) (check-sat) (pop)
