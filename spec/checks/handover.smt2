; Safety across any number of changes of the stake table, on any number of forks.
; The plan is to show that the electorates of neighbouring heights always share a table,
; even on different forks. The argument for one table then applies within that table.

(include "model/any-tables.smt2")
(include "model/handover.smt2")
(assert (and needs-old-quorum needs-new-quorum needs-joint-seal))

(declare-const a Block)
(declare-const b Block)
(declare-const s Block)

; As in checks/safety.smt2, by induction from a block's parent to the block.
(define-fun ancestry ((b Block) (x Block) (y Block)) Bool
  (=> (extends b x)
      (and (or (= x b) (< (height x) (height b)))
           (=> (extends x y) (extends b y))
           (=> (extends b y) (or (extends x y) (extends y x))))))
(echo "proved: lemma, a block's ancestors are lower, and form a line")
(push)
  (assert (or (= b genesis) (ancestry (parent b) a s)))
  (assert (not (ancestry b a s)))
  (check-sat)
(pop)

(define-fun was-checked ((b Block)) Bool
  (and (=> (certified Ratify b) (follows b)) (=> (attested b) (ratified b))))
(echo "proved: lemma, an honest validator has checked every block that has a certificate")
(push)
  (assert (forall ((t Table) (v Validator)) (checks t v b)))
  (assert (not (was-checked b)))
  (check-sat)
(pop)

; The next lemmas go by induction on height, from a block's parent to the block.

; (entry b) is the handover proof that put the old table of b's children in force.
(declare-fun entry (Block) Block)
(define-fun entry-is-defined ((b Block)) Bool (= (entry b) (ite (retires b) (shown b) (entry (parent b)))))
(define-fun was-handed-over ((b Block)) Bool
  (let ((t (old (next b))) (u (new (next b))))
    (=> (ratified b)
        (and (established t) (or (= u t) (= (number u) (+ (number t) 1)))
             (or (= t first) (and (> (number t) 0) (hands-over (entry b) t) (< (height (entry b)) (height b))))))))
(echo "proved: lemma, every table but the first was handed over at a lower height")
(push)
  (assert (and (was-checked b) (entry-is-defined b) (establishes (shown b)) (or (= b genesis) (was-handed-over (parent b)))))
  (assert (not (was-handed-over b)))
  (check-sat)
(pop)

(define-fun never-goes-back ((b Block) (x Block)) Bool
  (=> (and (ratified b) (extends b x) (joint (voters x)))
      (or (= (next b) (voters x)) (= (old (next b)) (new (voters x))) (> (number (old (next b))) (number (new (voters x)))))))
(echo "proved: lemma, a change that has started stays or is done, on every branch from there")
(push)
  (assert (and (was-checked b) (was-handed-over (parent b)) (or (= b genesis) (never-goes-back (parent b) a))))
  (assert (not (never-goes-back b a)))
  (check-sat)
(pop)

; The main lemma, by induction on height too: it is taken to hold of all blocks lower than b.

(define-fun extends-if-sealed ((b Block) (s Block)) Bool
  (=> (and (ratified b) (sealed s) (< (height s) (height b))) (extends b s)))
(define-fun share-a-table ((e Electorate) (f Electorate)) Bool
  (or (and (established (old e)) (has f (old e))) (and (established (old f)) (has e (old f)))))

; What the lemmas say of x, whose children an electorate votes on, and the handover proof behind y.
(define-fun lemmas-on ((x Block) (y Block)) Bool
  (and (was-checked x) (was-handed-over x) (never-goes-back x (entry y))))
(define-fun rivals ((a Block) (s Block)) Bool
  (and (certified Ratify a) (certified Ratify s) (= (height a) (height s))))
(define-fun neighbours-meet ((a Block) (s Block)) Bool
  (=> (rivals a s) (and (share-a-table (voters a) (voters s)) (share-a-table (next a) (voters s)))))
(echo "proved: lemma, the electorates of rival blocks, and of their children, share a table")
(push)
  (assert (and (was-checked a) (was-checked s)))
  (assert (let ((p (parent a)) (q (parent s)))
    (and (lemmas-on a q) (lemmas-on q a) (lemmas-on p q) (lemmas-on q p)
         (extends-if-sealed a (entry q)) (extends-if-sealed s (entry a)) (extends-if-sealed p (entry q)) (extends-if-sealed q (entry p)))))
  (assert (not (neighbours-meet a s)))
  (check-sat)
(pop)

; So the three rules, which each validator keeps, are kept by certificates too.
(define-fun certificates-keep-the-rules ((a Block) (b Block)) Bool
  (=> (and (share-a-table (voters b) (voters a)) (certified Ratify b))
      (not (or (and (certified Ratify a) (breaks-once a b))
               (and (attested a) (breaks-lock a b))
               (and (sealed a) (breaks-seal a b))))))
(echo "proved: lemma, no two certificates break a signing rule if their electorates share a table")
(push)
  (assert (forall ((t Table) (v Validator)) (and (checks t v a) (keeps-the-rules t v a b))))
  (assert (not (certificates-keep-the-rules a b)))
  (check-sat)
(pop)

(echo "proved: lemma, a ratified block extends every sealed block below it")
(push)
  (assert (and (was-checked b) (was-checked (parent b)) (was-checked s) (neighbours-meet (parent b) s)))
  (assert (and (certificates-keep-the-rules s (parent b)) (certificates-keep-the-rules s b) (extends s s)))
  (assert (or (= b genesis) (extends-if-sealed (parent b) s)))
  (assert (not (extends-if-sealed b s)))
  (check-sat)
(pop)

(define-fun seals-form-a-line ((a Block) (b Block)) Bool
  (=> (and (sealed a) (sealed b)) (or (extends a b) (extends b a))))
(echo "proved: lemma, of two sealed blocks one extends the other")
(push)
  (assert (and (was-checked a) (was-checked b) (neighbours-meet a b) (extends-if-sealed a b) (extends-if-sealed b a)))
  (assert (and (neighbours-meet b a) (certificates-keep-the-rules a b) (certificates-keep-the-rules b a)))
  (assert (not (seals-form-a-line a b)))
  (check-sat)
(pop)

(push)
  (assert (forall ((a Block) (b Block)) (seals-form-a-line a b)))
  (assert (forall ((b Block) (x Block) (y Block)) (ancestry b x y)))
  (echo "proved: across changes, no two irrevocable blocks share a height")
  (push) (assert (not (one-irrevocable-per-height a b))) (check-sat) (pop)
  (echo "proved: across changes, all final blocks lie on one chain")
  (push) (assert (not (one-final-chain a b))) (check-sat) (pop)
(pop)

; A final block, such as b, has a ratified child.
(echo "proved: across changes, an attested block is replaced only by a lower iteration")
(push)
  (assert (and (attested a) (certified Ratify s) (= (parent s) b) (= (height a) (height b))))
  (assert (and (was-checked a) (was-checked b) (was-checked s) (neighbours-meet b a)))
  (assert (and (certificates-keep-the-rules a b) (certificates-keep-the-rules a s)))
  (assert (not (or (= a b) (< (iteration b) (iteration a)))))
  (check-sat)
(pop)

; One of the two sealed blocks extends the other.
(echo "proved: two handover proofs from one table lead to the same table")
(push)
  (assert (and (sealed a) (sealed b) (joint (voters a)) (joint (voters b)) (= (old (voters a)) (old (voters b)))))
  (assert (and (extends b a) (was-checked a) (was-checked b) (was-handed-over (parent a)) (never-goes-back (parent b) a)))
  (assert (distinct (voters a) (voters b)))
  (check-sat)
(pop)
