#include "geonet/certificate.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <array>

#include "base/file.h"
#include "base/its_time.h"

namespace harborline::geonet {
namespace {

constexpr int kVersion = 3;
constexpr std::size_t kPlaceBytes = 8;
constexpr std::size_t kMaxFileBytes = 64 << 10;

// The two compressed forms have the numbers that SEC 1 gives them.
enum PointForm : std::uint8_t { kOnlyX = 0, kEvenY = 2, kOddY = 3, kWhole = 4 };

// Its form, which is never kWhole, and then x.
Bytes read_point(Reader& reader, Curve curve) {
  int form = reader.choice();
  if (form != kOnlyX && (form < kEvenY || form > kWhole)) throw Error("a point has no known form");
  const ByteView x = reader.bytes(width_of(curve));
  if (form == kWhole) form = kEvenY + reader.bytes(width_of(curve)).back() % 2;
  return Writer().byte(form).bytes(x).written;
}

// The longer curves came with later editions, so their values have a length.
Curve read_curve(Reader& reader) {
  const auto curve = static_cast<Curve>(reader.choice());
  if (curve > Curve::kNistP384) throw Error("its curve is not known");
  if (curve >= Curve::kBrainpoolP384) reader.length();
  return curve;
}

void write_on_curve(Curve curve, ByteView value, Writer& writer) {
  writer.choice(static_cast<int>(curve));
  curve >= Curve::kBrainpoolP384 ? writer.octets(value) : writer.bytes(value);
}

std::optional<CertificateId> read_issuer(Reader& reader) {
  const int form = reader.choice();
  if (form == 0) return CertificateId{reader.number(8)};
  if (form > 1) return CertificateId{Reader(reader.octets()).number(8)};
  reader.byte();  // Its own hash, which follows from its curve.
  return std::nullopt;
}

void skip_name(Reader& reader) {
  const int form = reader.choice();
  if (form == 0) {
    const bool has_group = Presence(reader).next();
    reader.bytes(has_group ? 24 : 11);
  } else if (form != 3) {
    reader.octets();
  }
}

void read_validity(Reader& reader, Certificate& certificate) {
  static constexpr std::array<Duration, 7> kUnits{1us, 1ms, 1s, 1min, 1h, 60h, std::chrono::years{1}};
  certificate.start = kItsEpoch + std::chrono::seconds{reader.number(4)};
  const std::size_t unit = reader.choice();
  if (unit >= kUnits.size()) throw Error("its lifetime has no known unit");
  certificate.end = certificate.start + kUnits[unit] * static_cast<int>(reader.number(2));
}

void skip_country(Reader& reader) {
  const int form = reader.choice();
  form > 2 ? reader.octets() : reader.bytes(2);
  if (form != 1 && form != 2) return;
  reader.list([&] {
    reader.byte();
    if (form == 2) reader.list([&] { reader.bytes(2); });
  });
}

void skip_region(Reader& reader) {
  const int form = reader.choice();
  if (form == 0) reader.bytes(kPlaceBytes + 2);
  if (form == 1) reader.list([&] { reader.bytes(2 * kPlaceBytes); });
  if (form == 2) reader.list([&] { reader.bytes(kPlaceBytes); });
  if (form == 3) reader.list([&] { skip_country(reader); });
  if (form > 3) reader.octets();
}

// A list of services, each of which may have finer permissions.
void read_services(Reader& reader, std::vector<Service>& services, const auto& skip_finer) {
  reader.list([&] {
    const bool has_finer = Presence(reader).next();
    services.push_back(Service{reader.quantity()});
    if (has_finer) skip_finer(reader.choice());
  });
}

// Returns whether they cover every service.
bool read_grants(Reader& reader, std::vector<Service>& services) {
  bool all = false;
  reader.list([&] {
    Presence has(reader);
    const int subjects = reader.choice();
    all = all || subjects == 1;
    if (subjects > 1) reader.octets();
    if (subjects == 0) {
      read_services(reader, services, [&](int form) {
        if (form == 0) reader.list([&] { reader.octets(); });
        if (form > 1) reader.octets();
      });
    }
    if (has.next()) reader.octets();  // The least length of a chain.
    if (has.next()) reader.octets();  // Its range.
    if (has.next()) reader.byte();    // The kind of holder.
  });
  return all;
}

void read_to_be_signed(Reader& reader, Certificate& certificate) {
  const ByteView start = reader.rest();
  Presence has(reader);
  const bool is_extended = has.next();
  skip_name(reader);
  reader.bytes(5);  // Which list of revocations would name it.
  read_validity(reader, certificate);
  if (has.next()) skip_region(reader);
  if (has.next()) reader.byte();  // Its level of assurance.
  if (has.next()) read_services(reader, certificate.services, [&](int) { reader.octets(); });
  if (has.next()) certificate.issues_all = read_grants(reader, certificate.issues);
  if (std::vector<Service> requests; has.next()) read_grants(reader, requests);
  has.next();  // Whether it may roll over, which takes no bytes.

  Writer canonical;
  canonical.bytes(reader.since(start));
  if (has.next()) copy_encryption_key(reader, canonical);
  if (reader.choice() != 0) throw Error("implicit certificates are not taken");
  certificate.curve = read_curve(reader);
  certificate.point = read_point(reader, certificate.curve);
  write_key(certificate.curve, certificate.point, canonical.choice(0));
  const ByteView additions = reader.rest();
  if (is_extended) reader.skip_additions();
  certificate.to_be_signed = canonical.bytes(reader.since(additions)).written;
}

}  // namespace

std::string text_of(CertificateId id) { return fmt::format("{:016x}", static_cast<std::uint64_t>(id)); }

void write_key(Curve curve, ByteView point, Writer& writer) {
  write_on_curve(curve, Writer().choice(point.front()).bytes(point.subspan(1)).written, writer);
}

void copy_encryption_key(Reader& reader, Writer& canonical) {
  canonical.byte(reader.byte());  // Its cipher.
  const Curve curve = read_curve(reader);
  write_key(curve, read_point(reader, curve), canonical);
}

Signature read_signature(Reader& reader) {
  const Curve curve = read_curve(reader);
  const Bytes point = read_point(reader, curve);
  const ByteView s = reader.bytes(width_of(curve));
  return {curve, Bytes(point.begin() + 1, point.end()), Bytes(s.begin(), s.end())};
}

void write_signature(const Signature& signature, Writer& writer) {
  write_on_curve(signature.curve, Writer().choice(kOnlyX).bytes(signature.r).bytes(signature.s).written,
                 writer);
}

Certificate read_certificate(Reader& reader) {
  const ByteView start = reader.rest();
  const bool is_signed = Presence(reader).next();
  if (reader.byte() != kVersion) throw Error("it is no certificate of version {}", kVersion);
  if (reader.byte() != 0 || !is_signed) throw Error("implicit certificates are not taken");
  Certificate certificate{.issuer = read_issuer(reader)};
  Writer canonical;
  canonical.bytes(reader.since(start));
  read_to_be_signed(reader, certificate);
  certificate.signature = read_signature(reader);
  write_signature(certificate.signature, canonical.bytes(certificate.to_be_signed));
  certificate.bytes = std::move(canonical.written);
  certificate.hash = hash_of(certificate.bytes, certificate.curve);
  certificate.id = CertificateId{Reader(ByteView(certificate.hash).last(8)).number(8)};
  return certificate;
}

Certificate read_certificate_file(const std::filesystem::path& path) {
  std::string content = InputFile(path).read_all(kMaxFileBytes);
  std::string digits(absl::StripPrefix(content, "\xEF\xBB\xBF"));
  std::erase_if(digits, absl::ascii_isspace);
  if (std::ranges::all_of(digits, absl::ascii_isxdigit)) content = absl::HexStringToBytes(digits);
  try {
    const Bytes bytes(content.begin(), content.end());
    Reader reader(bytes);
    Certificate certificate = read_certificate(reader);
    if (!reader.rest().empty()) throw Error("more follows its end");
    return certificate;
  } catch (const Error& fault) {
    throw Error("{} is not one IEEE 1609.2 certificate, in OER or its hexadecimal digits: {}", path.string(),
                fault.what());
  }
}

}  // namespace harborline::geonet
