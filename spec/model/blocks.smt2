; Blocks, and the votes on them. Nothing here depends on who has stake.

(declare-fun parent (Block) Block)
(declare-fun height (Block) Int)
(declare-fun iteration (Block) Int)

(assert (and (= (parent genesis) genesis) (= (height genesis) 0) (= (iteration genesis) 0)))
(assert (forall ((b Block))
  (=> (distinct b genesis) (and (> (height b) 0) (>= (iteration b) 0)))))
(assert (forall ((b Block))
  (! (=> (distinct b genesis) (= (height b) (+ (height (parent b)) 1)))
     :pattern ((parent b)))))

; (extends b a): a is b or one of its ancestors.
(declare-fun extends (Block Block) Bool)
(assert (forall ((b Block) (a Block))
  (! (= (extends b a) (or (= b a) (and (distinct b genesis) (extends (parent b) a))))
     :pattern ((extends b a) (parent b)))))

(declare-datatype Kind ((Ratify) (Attest) (Seal)))
(declare-fun signers (Kind Block) Group)
(define-fun signed ((v Validator) (k Kind) (b Block)) Bool (in v (signers k b)))

; At iteration 0 attesting is sealing.
(assert (forall ((b Block))
  (=> (= (iteration b) 0) (= (signers Seal b) (signers Attest b)))))

; The pairs of blocks on which the three signing rules forbid a pair of votes.
(define-fun breaks-once ((ratify Block) (also-ratify Block)) Bool
  (and (distinct ratify also-ratify)
       (= (height ratify) (height also-ratify))
       (= (iteration ratify) (iteration also-ratify))))
(define-fun breaks-lock ((attest Block) (ratify Block)) Bool
  (and (= (height ratify) (+ (height attest) 1))
       (> (iteration (parent ratify)) (iteration attest))))
(define-fun breaks-seal ((seal Block) (ratify Block)) Bool
  (and (= (height ratify) (height seal))
       (< (iteration ratify) (iteration seal))))
