<?xml version="1.0" encoding="UTF-8"?>
<!-- On a devnet: member 1 sells 500 of a bond to member 2 for USD 501.25, to settle a day after the trade. -->
<RequestPayload>
  <AppHdr xmlns="urn:iso:std:iso:20022:tech:xsd:head.001.001.04">
    <Fr><FIId><FinInstnId><BICFI>M001ZZ22XXX</BICFI></FinInstnId></FIId></Fr>
    <To><FIId><FinInstnId><BICFI>TDWRZZ22XXX</BICFI></FinInstnId></FIId></To>
    <BizMsgIdr>MSG-1001</BizMsgIdr>
    <MsgDefIdr>sese.023.001.11</MsgDefIdr>
    <CreDt>2026-12-30T16:20:00Z</CreDt>
  </AppHdr>
  <Document xmlns="urn:iso:std:iso:20022:tech:xsd:sese.023.001.11">
    <SctiesSttlmTxInstr>
      <TxId>SALE-1</TxId>
      <SttlmTpAndAddtlParams>
        <SctiesMvmntTp>DELI</SctiesMvmntTp>
        <Pmt>APMT</Pmt>
        <CmonId>DEAL-77</CmonId>
      </SttlmTpAndAddtlParams>
      <TradDtls>
        <TradDt><Dt><Dt>2026-12-30</Dt></Dt></TradDt>
        <SttlmDt><Dt><Dt>2026-12-31</Dt></Dt></SttlmDt>
        <DealPric><Tp><Yldd>false</Yldd></Tp><Val><Rate>99.5</Rate></Val></DealPric>
      </TradDtls>
      <FinInstrmId>
        <ISIN>XS0000000017</ISIN>
        <Desc>EXAMPLE 3 PCT 2031</Desc>
      </FinInstrmId>
      <QtyAndAcctDtls>
        <SttlmQty><Qty><FaceAmt>500.00</FaceAmt></Qty></SttlmQty>
        <SfkpgAcct><Id>1</Id></SfkpgAcct>
      </QtyAndAcctDtls>
      <SttlmParams>
        <HldInd><Ind>false</Ind></HldInd>
        <Prty><Nmrc>0003</Nmrc></Prty>
        <SctiesTxTp><Cd>TRAD</Cd></SctiesTxTp>
        <PrtlSttlmInd>NPAR</PrtlSttlmInd>
      </SttlmParams>
      <DlvrgSttlmPties>
        <Dpstry><Id><AnyBIC>TDWRZZ22XXX</AnyBIC></Id></Dpstry>
        <Pty1><Id><AnyBIC>M001ZZ22XXX</AnyBIC></Id></Pty1>
      </DlvrgSttlmPties>
      <RcvgSttlmPties>
        <Dpstry><Id><AnyBIC>TDWRZZ22XXX</AnyBIC></Id></Dpstry>
        <Pty1>
          <Id><AnyBIC>M002ZZ22XXX</AnyBIC></Id>
          <SfkpgAcct><Id>1</Id></SfkpgAcct>
        </Pty1>
        <Pty2>
          <Id><AnyBIC>FUNDZZ22XXX</AnyBIC></Id>
          <SfkpgAcct><Id>PENSION-4</Id></SfkpgAcct>
        </Pty2>
      </RcvgSttlmPties>
      <SttlmAmt>
        <Amt Ccy="USD">501.25</Amt>
        <CdtDbtInd>CRDT</CdtDbtInd>
      </SttlmAmt>
      <OthrAmts>
        <AcrdIntrstAmt><Amt Ccy="USD">3.75</Amt><CdtDbtInd>CRDT</CdtDbtInd></AcrdIntrstAmt>
      </OthrAmts>
    </SctiesSttlmTxInstr>
  </Document>
</RequestPayload>
