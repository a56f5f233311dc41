#include "geonet/signer.h"

#include "base/its_time.h"

namespace harborline::geonet {
namespace {

int hash_number_of(Curve curve) { return width_of(curve) == 32 ? 0 : 1; }

Bytes bytes_of(CertificateId id) { return Writer().number(static_cast<std::uint64_t>(id), 8).written; }

// It has no name, and no list of revocations.
Bytes to_be_signed_of(const Key& key, bool is_authority, const Terms& terms) {
  Writer writer;
  writer.byte(is_authority ? 0x08 : 0x10).choice(3).number(0, 5);
  writer.number((terms.start - kItsEpoch) / 1s, 4).choice(4).number(terms.lifetime.count(), 2);
  if (is_authority) writer.quantity(1).byte(0).choice(0);
  writer.quantity(terms.services.size());
  for (const Service service : terms.services) writer.byte(0).quantity(static_cast<std::uint64_t>(service));
  write_key(key.curve(), key.point(), writer.choice(0));
  return writer.written;
}

}  // namespace

Signer Signer::issue(const Signer* issuer, bool is_authority, const Terms& terms) {
  Key key = Key::generate(terms.curve);
  const Bytes to_be_signed = to_be_signed_of(key, is_authority, terms);
  Writer writer;
  writer.number(0x800300, 3);  // It is signed, of version 3, and explicit.
  if (issuer == nullptr) {
    writer.choice(1).byte(hash_number_of(terms.curve)).bytes(to_be_signed);
    write_signature(key.sign(to_be_signed, hash_of({}, terms.curve)), writer);
  } else {
    const Bytes id = bytes_of(issuer->certificate_.id);
    hash_number_of(issuer->key_.curve()) == 0 ? writer.choice(0).bytes(id) : writer.choice(2).octets(id);
    write_signature(issuer->key_.sign(to_be_signed, issuer->certificate_.hash), writer.bytes(to_be_signed));
  }
  Reader reader(writer.written);
  return {read_certificate(reader), std::move(key)};
}

Signer Signer::load(ByteView saved) {
  Reader reader(saved);
  const Certificate certificate = read_certificate(reader);
  return {certificate, Key::of_secret(certificate.curve, reader.rest())};
}

Bytes Signer::save() const { return Writer().bytes(certificate_.bytes).bytes(key_.secret()).written; }

Bytes Signer::signed_packet(ByteView broadcast, WallTime made, bool attaches_certificate,
                            Service service) const {
  Writer covered;
  covered.number(0x400380, 3).octets(broadcast);  // It has data, of version 3 and unsecured.
  covered.byte(0x40).quantity(static_cast<std::uint64_t>(service)).number((made - kItsEpoch).count(), 8);
  Writer writer;
  writer.byte(3).choice(1).byte(hash_number_of(key_.curve())).bytes(covered.written);
  attaches_certificate ? writer.choice(1).quantity(1).bytes(certificate_.bytes)
                       : writer.choice(0).bytes(bytes_of(certificate_.id));
  write_signature(key_.sign(covered.written, certificate_.hash), writer);
  return with_basic_header(writer.written, true);
}

}  // namespace harborline::geonet
