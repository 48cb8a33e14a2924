; A run is the set of all votes ever signed. The signing rules hold in either
; order, so time, delivery and fork choice play no part: every schedule is
; covered. Faulty validators sign anything, and anyone proposes anything.

; Blocks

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

; Votes and certificates

(declare-datatype Kind ((Ratify) (Attest) (Seal)))
(declare-fun signers (Kind Block) Group)
(define-fun signed ((v Validator) (k Kind) (b Block)) Bool (in v (signers k b)))

; At iteration 0 attesting is sealing.
(assert (forall ((b Block))
  (=> (= (iteration b) 0) (= (signers Seal b) (signers Attest b)))))

(define-fun ratified ((b Block)) Bool (or (= b genesis) (quorum (signers Ratify b))))
(define-fun sealed ((b Block)) Bool (quorum (signers Seal b)))
(define-fun attested ((b Block)) Bool (or (quorum (signers Attest b)) (sealed b)))
(define-fun irrevocable ((b Block)) Bool
  (exists ((s Block)) (and (sealed s) (extends s b))))
(define-fun final ((b Block)) Bool
  (and (irrevocable b)
       (exists ((later Block)) (and (attested later) (distinct later b) (extends later b)))))

; Honest validators

(assert (forall ((v Validator) (b Block))
  (! (=> (and (honest v) (signed v Ratify b)) (and (distinct b genesis) (ratified (parent b))))
     :pattern ((in v (signers Ratify b)) (parent b)))))
(assert (forall ((v Validator) (b Block))
  (=> (and (honest v) (signed v Attest b)) (ratified b))))
(assert (forall ((v Validator) (b Block))
  (=> (and (honest v) (signed v Seal b)) (signed v Attest b))))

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

; The rules are named, not asserted, so that a check can leave one out.
(define-fun rule-once () Bool (forall ((v Validator) (a Block) (b Block))
  (not (and (honest v) (signed v Ratify a) (signed v Ratify b) (breaks-once a b)))))
(define-fun rule-lock () Bool (forall ((v Validator) (a Block) (b Block))
  (not (and (honest v) (signed v Attest a) (signed v Ratify b) (breaks-lock a b)))))
(define-fun rule-seal () Bool (forall ((v Validator) (a Block) (b Block))
  (not (and (honest v) (signed v Seal a) (signed v Ratify b) (breaks-seal a b)))))

; The claims, each about any two blocks

(define-fun one-irrevocable-per-height ((a Block) (b Block)) Bool
  (=> (and (irrevocable a) (irrevocable b) (= (height a) (height b)))
      (= a b)))
(define-fun replaced-only-by-lower ((a Block) (b Block)) Bool
  (=> (and (attested a) (final b) (= (height a) (height b)))
      (or (= a b) (< (iteration b) (iteration a)))))
(define-fun iteration-0-stays ((a Block) (b Block)) Bool
  (=> (and (attested a) (= (iteration a) 0) (final b) (= (height a) (height b)))
      (= a b)))
(define-fun one-final-chain ((a Block) (b Block)) Bool
  (=> (and (final a) (final b))
      (or (extends a b) (extends b a))))
