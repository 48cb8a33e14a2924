<?xml version="1.0" encoding="UTF-8"?>
<!-- A delivery with a great deal that is only information. -->
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:sese.023.002.11">
  <SctiesSttlmTxInstr>
    <TxId>SALE-1</TxId>
    <SttlmTpAndAddtlParams>
      <SctiesMvmntTp>DELI</SctiesMvmntTp><Pmt>APMT</Pmt><CmonId>DEAL/77</CmonId><CorpActnEvtId>EVENT-1</CorpActnEvtId><RcncltnInd>false</RcncltnInd>
    </SttlmTpAndAddtlParams>
    <Lnkgs><PrcgPos><Cd>INFO</Cd></PrcgPos><Ref><SctiesSttlmTxId>EARLIER</SctiesSttlmTxId></Ref></Lnkgs>
    <Lnkgs><Ref><PoolId>POOL</PoolId></Ref></Lnkgs>
    <TradDtls>
      <TradId>T1</TradId><TradId>T2</TradId><CollTxId>C1</CollTxId>
      <PlcOfTrad><MktTpAndId><Id><MktIdrCd>XLON</MktIdrCd></Id><Tp><Cd>EXCH</Cd></Tp></MktTpAndId><LEI>ZZZZ00EXAMPLE0000012</LEI></PlcOfTrad>
      <PlcOfClr><Id>CLRGZZ22</Id></PlcOfClr>
      <TradDt><Dt><DtTm>2026-12-30T23:30:00-05:00</DtTm></Dt></TradDt>
      <SttlmDt><Dt><Dt>2026-12-31Z</Dt></Dt></SttlmDt>
      <DealPric><Tp><ValTp>PARV</ValTp></Tp><Val><Amt Ccy="USD">0.995</Amt></Val></DealPric>
      <NbOfDaysAcrd>90</NbOfDaysAcrd><Rptg><Cd>REGU</Cd></Rptg><TradTxCond><Cd>CCPN</Cd></TradTxCond>
      <MtchgSts><Cd>NMAT</Cd></MtchgSts><SttlmInstrPrcgAddtlDtls>Call the desk
before noon</SttlmInstrPrcgAddtlDtls>
    </TradDtls>
    <FinInstrmId><ISIN>XS0000000017</ISIN><OthrId><Id>000000001</Id><Tp><Cd>COMM</Cd></Tp></OthrId><Desc>EXAMPLE 3 PCT 2031</Desc></FinInstrmId>
    <FinInstrmAttrbts><DnmtnCcy>USD</DnmtnCcy><MtrtyDt>2031-10-01</MtrtyDt><IntrstRate>3</IntrstRate></FinInstrmAttrbts>
    <QtyAndAcctDtls>
      <SttlmQty><OrgnlAndCurFace><FaceAmt>500</FaceAmt><AmtsdVal>480</AmtsdVal></OrgnlAndCurFace></SttlmQty>
      <AcctOwnr><Id><AnyBIC>M001ZZ22</AnyBIC></Id></AcctOwnr>
      <SfkpgAcct><Id>1</Id><Nm>Main</Nm></SfkpgAcct>
      <CshAcct><IBAN>ZZ00BANK0001</IBAN></CshAcct>
      <SfkpgPlc><SfkpgPlcFrmt><TpAndId><SfkpgPlcTp>NCSD</SfkpgPlcTp><Id>TDWRZZ22</Id></TpAndId></SfkpgPlcFrmt></SfkpgPlc>
    </QtyAndAcctDtls>
    <SttlmParams>
      <Prty><Nmrc>0003</Nmrc></Prty>
      <SctiesTxTp><Prtry><Id>REPO</Id><Issr>BANK</Issr><SchmeNm>X</SchmeNm></Prtry></SctiesTxTp>
      <SttlmTxCond><Cd>NOMC</Cd></SttlmTxCond><SttlmTxCond><Cd>CLEN</Cd></SttlmTxCond><PrtlSttlmInd>NPAR</PrtlSttlmInd>
      <BnfclOwnrsh><Ind>true</Ind></BnfclOwnrsh><SttlgCpcty><Cd>CUST</Cd></SttlgCpcty><StmpDtyTaxBsis><Id>GBOX</Id><Issr>CRST</Issr></StmpDtyTaxBsis>
      <DlvrgSctiesSubBalTp><Id>AWAS</Id><Issr>T2S</Issr></DlvrgSctiesSubBalTp>
    </SttlmParams>
    <DlvrgSttlmPties>
      <Dpstry><Id><Ctry>ZZ</Ctry></Id></Dpstry>
      <Pty1><Id><AnyBIC>M001ZZ22XXX</AnyBIC></Id><SfkpgAcct><Id>1</Id></SfkpgAcct><PrcgId>OURS</PrcgId></Pty1>
      <Pty2><Id><NmAndAdr><Nm>A Client</Nm></NmAndAdr></Id></Pty2>
    </DlvrgSttlmPties>
    <RcvgSttlmPties>
      <Dpstry><Id><AnyBIC>TDWRZZ22</AnyBIC></Id></Dpstry>
      <Pty1><Id><PrtryId><Id>2</Id><Issr>TDWR</Issr></PrtryId></Id><SfkpgAcct><Id>1</Id></SfkpgAcct></Pty1>
      <Pty2><Id><AnyBIC>FUNDZZ22</AnyBIC></Id><LEI>ZZZZ00EXAMPLE0000034</LEI><SfkpgAcct><Id>PENSION-4</Id></SfkpgAcct><PrcgId>THEIRS</PrcgId></Pty2>
      <Pty3><Id><PrtryId><Id>4711</Id><Issr>ECLR</Issr></PrtryId></Id></Pty3>
    </RcvgSttlmPties>
    <CshPties><Dbtr><Id><AnyBIC>FUNDZZ22XXX</AnyBIC></Id></Dbtr><DbtrAgt><Id><BICFI>M002ZZ22</BICFI></Id></DbtrAgt></CshPties>
    <SttlmAmt><AcrdIntrstInd>true</AcrdIntrstInd><Amt Ccy="USD">501.25</Amt><CdtDbtInd>CRDT</CdtDbtInd><ValDt><Dt>2026-12-31</Dt></ValDt></SttlmAmt>
    <OthrAmts>
      <AcrdIntrstAmt><Amt Ccy="USD">3.75</Amt><CdtDbtInd>CRDT</CdtDbtInd></AcrdIntrstAmt><TradAmt><Amt Ccy="USD">497.5</Amt></TradAmt>
    </OthrAmts>
    <OthrBizPties><Invstr><Id><AnyBIC>FUNDZZ22</AnyBIC></Id><SfkpgAcct>PENSION-4</SfkpgAcct></Invstr><Brkr><Id><AnyBIC>BRKRZZ22</AnyBIC></Id></Brkr></OthrBizPties>
    <SplmtryData><Envlp><Note xmlns="urn:example"><Line>a</Line><Line>b</Line></Note></Envlp></SplmtryData>
  </SctiesSttlmTxInstr>
</Document>
