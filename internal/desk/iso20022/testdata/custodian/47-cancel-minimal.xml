<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:sese.020.001.07"><SctiesTxCxlReq><AcctOwnrTxId><SctiesSttlmTxId><TxId>CU27010400001</TxId><SctiesMvmntTp>DELI</SctiesMvmntTp><Pmt>APMT</Pmt></SctiesSttlmTxId></AcctOwnrTxId><SfkpgAcct><Id>CUST-0001-OMNI</Id></SfkpgAcct></SctiesTxCxlReq></Document>
