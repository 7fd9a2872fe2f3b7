package auth

import (
	"crypto"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"errors"
	"strings"
)

// A voucher is a node's word for what the log held. Whoever keeps it can prove that to a cluster which has lost the entry.
// It is this prefix, the record, the node's certificate, and a signature over those, with dots between.
// The node's key also signs TLS handshakes, which never start with the prefix.
const voucherPrefix = "hs3."

var errBadVoucher = errors.New("the voucher is damaged, or is for another cluster")

// Vouch signs a record with the node's key.
func (g *Guard) Vouch(record any) (string, error) {
	text, err := json.Marshal(record)
	if err != nil {
		return "", err
	}
	certificate, encode := g.credential.certificate, base64.RawURLEncoding.EncodeToString
	signed := voucherPrefix + encode(text) + "." + encode(certificate.Certificate[0])
	sum := sha256.Sum256([]byte(signed))
	signature, err := certificate.PrivateKey.(crypto.Signer).Sign(rand.Reader, sum[:], crypto.SHA256)
	return signed + "." + encode(signature), err
}

// CheckVoucher decodes a voucher's record, unless the node that signed it is revoked or has expired.
func (g *Guard) CheckVoucher(voucher string, record any) error {
	body, prefixed := strings.CutPrefix(voucher, voucherPrefix)
	parts, decode := strings.Split(body, "."), base64.RawURLEncoding.DecodeString
	if !prefixed || len(parts) != 3 {
		return errBadVoucher
	}
	text, textErr := decode(parts[0])
	der, derErr := decode(parts[1])
	signature, signatureErr := decode(parts[2])
	leaf, leafErr := x509.ParseCertificate(der)
	if errors.Join(textErr, derErr, signatureErr, leafErr) != nil {
		return errBadVoucher
	}
	signed := voucher[:strings.LastIndexByte(voucher, '.')]
	if leaf.CheckSignatureFrom(g.credential.authority) != nil || leaf.CheckSignature(x509.ECDSAWithSHA256, []byte(signed), signature) != nil {
		return errBadVoucher
	}
	if err := g.Check(nodeOf(leaf)); err != nil {
		return err
	}
	return json.Unmarshal(text, record)
}
