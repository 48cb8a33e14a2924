; A restart keeps every block that has receipts, at any step of any number of changes of the table.
; It replaces one table, and counts the Halts of that table alone.

(include "model/any-tables.smt2")
(include "model/handover.smt2")
(include "model/restart.smt2")
(assert (and needs-old-quorum needs-new-quorum needs-joint-seal needs-the-very-parent))

(declare-const replaced Table)
(assert (and (established replaced) (ratified base)))

; Every quorum of that table has an honest halter. The arithmetic is at the end.
(declare-fun halter (Group) Validator)
(define-fun has-a-halter ((q Group)) Bool
  (=> (quorum-of replaced q) (and (honest-in replaced (halter q)) (in (halter q) q) (in (halter q) halters))))

; A Halt counts only if its signer has no handover to a later table. Whoever ratifies a retiring block has one.
(define-fun knows-no-later-table ((v Validator) (b Block)) Bool
  (=> (and (honest-in replaced v) (in v halters) (signed v Ratify b) (retires b)) (distinct (old (voters b)) replaced)))

; What checks/handover.smt2 proves. By its last claim, established tables have different numbers.
(define-fun was-checked ((b Block)) Bool (and (=> (certified Ratify b) (follows b)) (=> (attested b) (ratified b))))
(define-fun was-handed-over ((b Block)) Bool
  (let ((t (old (next b))) (u (new (next b))))
    (=> (ratified b) (and (established t) (>= (number t) 0) (or (= u t) (= (number u) (+ (number t) 1)))
                          (=> (= (number t) (number replaced)) (= t replaced))))))
(define-fun never-goes-back ((b Block) (x Block)) Bool
  (=> (and (ratified b) (extends b x) (joint (voters x)))
      (or (= (next b) (voters x)) (= (old (next b)) (new (voters x))) (> (number (old (next b))) (number (new (voters x)))))))
(define-fun extends-if-sealed ((b Block) (s Block)) Bool (=> (and (ratified b) (sealed s) (< (height s) (height b))) (extends b s)))
(define-fun keeps-once-and-seal ((a Block) (b Block)) Bool
  (=> (and (ratified a) (ratified b) (= (height a) (height b)) (distinct a b))
      (and (distinct (iteration a) (iteration b)) (=> (sealed a) (> (iteration b) (iteration a))))))
(define-fun ancestry ((b Block) (x Block) (y Block)) Bool
  (=> (extends b x) (and (or (= x b) (< (height x) (height b))) (=> (extends x y) (extends b y)))))

(declare-const a Block)
(declare-const b Block)
(declare-const w Block)

; By induction from a block's parent to the block.
(define-fun never-retires ((b Block)) Bool (=> (ratified b) (<= (number (old (next b))) (number replaced))))
(echo "proved: lemma, the table that is replaced never retires")
(push)
  (assert (and (>= (number replaced) 0) (was-checked b) (was-handed-over (parent b)) (or (= b genesis) (never-retires (parent b)))))
  (assert (and (has-a-halter (signers Ratify b)) (knows-no-later-table (halter (signers Ratify b)) b)))
  (assert (not (never-retires b)))
  (check-sat)
(pop)

; The table came in by a sealed block, unless it is the first.
(declare-const entry Block)
(define-fun came-in () Bool (ite (= replaced first) (= entry genesis) (hands-over entry replaced)))
(define-fun needs-its-quorum ((b Block)) Bool (=> (and (ratified b) (> (height b) (height entry))) (has (voters b) replaced)))
(echo "proved: lemma, that table votes on every block above its handover")
(push)
  (assert (and came-in (was-checked b) (was-handed-over (parent b)) (never-retires (parent b))))
  (assert (and (extends-if-sealed b entry) (never-goes-back (parent b) entry)))
  (assert (not (needs-its-quorum b)))
  (check-sat)
(pop)

; (tip-over b) is the tip of an honest halter that has attested b.
(define-fun tip-over ((b Block)) Block (tip (halter (signers (ite (sealed b) Seal Attest) b))))
(define-fun is-under-a-tip ((b Block)) Bool
  (=> (and (attested b) (has (voters b) replaced)) (and (ratified (tip-over b)) (covers (tip-over b)) (as-good (tip-over b) b))))
(echo "proved: lemma, whatever that table has attested is under a tip that the base covers")
(push)
  (assert (and (has-a-halter (signers Seal b)) (has-a-halter (signers Attest b))))
  (assert (forall ((v Validator)) (and (checks replaced v b) (=> (and (honest-in replaced v) (in v halters)) (halts-honestly v b)))))
  (assert (not (is-under-a-tip b)))
  (check-sat)
(pop)

(define-fun is-kept-or-a-child ((s Block)) Bool (=> (sealed s) (or (extends base s) (= (parent s) base))))
(define-fun facts-on ((s Block)) Bool
  (let ((t (tip-over s)))
    (and (was-checked s) (is-under-a-tip s) (was-checked t) (extends-if-sealed base s) (extends-if-sealed t s) (extends base base)
         (ancestry (parent t) s s) (keeps-once-and-seal s t) (keeps-once-and-seal s base) (keeps-once-and-seal base (parent t)))))
(echo "proved: lemma, a block that this table has sealed is the base, its ancestor or its child")
(push)
  (assert (and (has (voters b) replaced) (facts-on b)))
  (assert (not (is-kept-or-a-child b)))
  (check-sat)
(pop)

(echo "proved: lemma, so is a block that any table has sealed")
(push)
  (assert (and came-in (was-checked b) (was-checked entry) (needs-its-quorum b) (=> (has (voters b) replaced) (is-kept-or-a-child b))))
  (assert (and (or (= entry genesis) (is-kept-or-a-child entry)) (extends-if-sealed entry b) (keeps-once-and-seal b entry) (keeps-once-and-seal entry b)))
  (assert (and (ancestry base entry b) (or (= b genesis) (> (height b) 0)) (extends base base)))
  (assert (not (is-kept-or-a-child b)))
  (check-sat)
(pop)

(echo "proved: a restart keeps every block that has receipts, or ever gets any from the old tables")
(push)
  (assert (and came-in (has-receipts a w) (is-kept-or-a-child w) (is-kept-or-a-child a) (was-checked w) (needs-its-quorum w) (is-under-a-tip w)))
  (assert (and (or (= entry genesis) (is-kept-or-a-child entry)) (ancestry base entry entry) (ancestry base w a) (ancestry w a a) (extends base base)))
  (assert (not (extends base a)))
  (check-sat)
(pop)

(reset)
(declare-const halting Real) (declare-const faulty Real) (declare-const a-quorum Real) (declare-const honest-in-both Real)
(assert (and (> a-quorum (/ 2 3)) (>= honest-in-both (- (+ a-quorum halting) 1 faulty)) (>= honest-in-both 0) (>= faulty 0)))
(echo "proved: every quorum has an honest halter while faulty stake is at most the halters' less a third")
(push) (assert (and (<= faulty (- halting (/ 1 3))) (= honest-in-both 0))) (check-sat) (pop)
(echo "found: with 60% halting, 27% that is faulty can hide a seal")
(push) (assert (and (= halting 0.6) (= faulty 0.27) (= honest-in-both 0))) (check-sat) (pop)
