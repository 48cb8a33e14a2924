; The claims, each about any two blocks.

(define-fun irrevocable ((b Block)) Bool
  (exists ((s Block)) (and (sealed s) (extends s b))))
(define-fun final ((b Block)) Bool
  (and (irrevocable b)
       (exists ((later Block)) (and (attested later) (distinct later b) (extends later b)))))

(define-fun one-irrevocable-per-height ((a Block) (b Block)) Bool
  (=> (and (irrevocable a) (irrevocable b) (= (height a) (height b)))
      (= a b)))
(define-fun replaced-only-by-lower ((a Block) (b Block)) Bool
  (=> (and (attested a) (final b) (= (height a) (height b)))
      (or (= a b) (< (iteration b) (iteration a)))))
(define-fun iteration-0-stays ((a Block) (b Block)) Bool
  (=> (and (attested a) (= (iteration a) 0) (final b) (= (height a) (height b)))
      (= a b)))
(define-fun first-child ((a Block)) Bool
  (forall ((sibling Block))
    (=> (and (ratified sibling) (= (height sibling) (height a)) (= (parent sibling) (parent a)))
        (>= (iteration sibling) (iteration a)))))
(define-fun first-child-stays ((a Block) (b Block)) Bool
  (=> (and (attested a) (sealed (parent a)) (first-child a) (final b) (= (height a) (height b)))
      (= a b)))
(define-fun one-final-chain ((a Block) (b Block)) Bool
  (=> (and (final a) (final b))
      (or (extends a b) (extends b a))))
