#include <absl/strings/escaping.h>
#include <gmock/gmock.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "geonet/signer.h"
#include "geonet/verifier.h"
#include "tests/base/error_of.h"
#include "tests/base/scratch_folder.h"

namespace harborline::geonet {
namespace {

using testing::ElementsAreArray;
using testing::HasSubstr;

constexpr WallTime kNow{1799150000614ms};
const Bytes kMessage(200, 7);

Bytes from_hex(const std::string& digits) {
  const std::string bytes = absl::HexStringToBytes(digits);
  return {bytes.begin(), bytes.end()};
}

std::string vector_of(const std::string& file, const std::string& name, const char* field = "hex") {
  std::ifstream lines(HARBORLINE_SOURCE_DIR "/tests/geonet/vectors/geonet-" + file + ".jsonl");
  for (std::string line; std::getline(lines, line);) {
    const auto vector = nlohmann::json::parse(line);
    if (vector["name"] == name) return vector[field];
  }
  throw Error("there is no vector {}", name);
}

Certificate certificate_of(const Bytes& bytes) {
  Reader reader(bytes);
  return read_certificate(reader);
}
Certificate named(const std::string& name) {
  return certificate_of(from_hex(vector_of("certificates", name)));
}
Bytes packet_named(const std::string& name) { return from_hex(vector_of("signed", name)); }

Verdict verdict_on(Verifier& verifier, const Bytes& packet, WallTime now = kNow) {
  return verifier.verify(open_packet(packet).seal.value(), now);
}

Verifier vanetzas_verifier() { return {std::array{named("root")}, std::array{named("aa")}}; }

TEST(AnotherStacksPackets, GiveTheirMessageAndMotion) {
  for (const char* name : {"unsigned", "certificate", "digest"}) {
    const Bytes bytes = packet_named(name);
    const Packet packet = open_packet(bytes);
    EXPECT_THAT(from_hex(vector_of("signed", name, "cpm_hex")),
                ElementsAreArray(packet.message.begin(), packet.message.end()));
    EXPECT_EQ(packet.port, kCpmPort);
    EXPECT_EQ(packet.fix.speed_mps, 9);
    EXPECT_EQ(packet.fix.heading_deg, 15);
    EXPECT_NEAR(packet.fix.position.lat, 53.54, 0.01);
    EXPECT_EQ(packet.seal.has_value(), name != std::string("unsigned"));
  }
}

TEST(AnotherStacksPackets, GetTheirVerdicts) {
  Verifier verifier = vanetzas_verifier();
  EXPECT_EQ(verdict_on(verifier, packet_named("digest")), Verdict::kCertificateNotSeen);
  EXPECT_EQ(verdict_on(verifier, packet_named("certificate")), Verdict::kValid);
  EXPECT_EQ(verdict_on(verifier, packet_named("digest")), Verdict::kValid);
  EXPECT_EQ(verdict_on(verifier, packet_named("second-pseudonym")), Verdict::kValid);
  EXPECT_EQ(verdict_on(verifier, packet_named("other-root")), Verdict::kUnknownIssuer);
  EXPECT_EQ(verdict_on(verifier, packet_named("one-bit-changed")), Verdict::kBadSignature);
  const Seal seal = *open_packet(packet_named("certificate")).seal;
  EXPECT_EQ(text_of(seal.signer), vector_of("signed", "certificate", "signer"));
  EXPECT_EQ(seal.made, kNow);
}

TEST(AnotherStacksPackets, SayNothingElseWithAnyBitChanged) {
  const Bytes original = packet_named("certificate");
  const Seal sealed = *open_packet(original).seal;
  Verifier verifier = vanetzas_verifier();
  std::size_t refused = 0;
  for (std::size_t bit = 0; bit < 8 * original.size(); ++bit) {
    Bytes changed = original;
    changed[bit / 8] ^= 1 << bit % 8;
    std::optional<Seal> seal;
    try {
      seal = open_packet(changed).seal;
    } catch (const Error&) {
      seal.reset();
    }
    if (!seal || verifier.verify(*seal, kNow) != Verdict::kValid) {
      ++refused;
    } else {
      EXPECT_TRUE(seal->covered == sealed.covered && seal->signer == sealed.signer) << bit;
    }
  }
  // The basic header and the name of the hash are not signed, and each signature's r has two more forms.
  EXPECT_GE(refused, 8 * (original.size() - 5));
}

TEST(Packets, AreRefusedWhenCutShort) {
  for (const char* name : {"unsigned", "certificate", "digest"}) {
    const Bytes bytes = packet_named(name);
    for (std::size_t size = 0; size < bytes.size(); ++size)
      EXPECT_THROW(open_packet(ByteView(bytes).first(size)), Error) << name << size;
  }
}

TEST(Packets, MayGoManyHopsOrToAnArea) {
  const std::string fix = "0000020000000001000000001fe992ef05f2dbe9ff9c0384";
  for (const auto& [kind, more] : {std::pair{"51", 0}, {"40", 16}, {"32", 16}, {"20", 20}}) {
    const Bytes bytes = from_hex(fmt::format("11001a0a20{}008000060a0000010000{}{}07d10000abcd00", kind, fix,
                                             std::string(2 * more, '1')));
    const Packet packet = open_packet(bytes);
    EXPECT_EQ(Bytes(packet.message.begin(), packet.message.end()), from_hex("abcd")) << kind;
    EXPECT_EQ(packet.port, 2001);
    EXPECT_EQ(packet.fix.speed_mps, -1);
    EXPECT_EQ(packet.fix.heading_deg, 90);
  }
}

TEST(Packets, KeepAFixOrItsAbsence) {
  const Fix read =
      open_packet(unsigned_packet(broadcast_of(kMessage, 1, {{-33.9, -70.6}, -2.5F, 359.99F}, kNow))).fix;
  EXPECT_EQ(read.position, (LatLon{-33.9, -70.6}));
  EXPECT_EQ(read.speed_mps, -2.5F);
  EXPECT_EQ(read.heading_deg, 0);
  const Fix unknown = open_packet(unsigned_packet(broadcast_of(kMessage, 1, {}, kNow))).fix;
  EXPECT_FALSE(unknown.speed_mps || unknown.heading_deg);
}

TEST(Certificates, HaveOneIdInEveryForm) {
  const std::string canonical = vector_of("certificates", "ticket-1");
  const std::size_t signature = canonical.size() - 132;
  const std::string whole_key = "84" + canonical.substr(signature - 64, 64) + std::string(64, '1');
  const std::string other =
      canonical.substr(0, signature - 66) + whole_key + "8082" + canonical.substr(signature + 4);
  EXPECT_EQ(certificate_of(from_hex(other)).bytes, from_hex(canonical));
}

TEST(Certificates, MayHaveEveryOptionalField) {
  const std::string x(64, 'a');
  for (const std::string& region :
       {"80" + std::string(20, '1'), "810101" + std::string(32, '1'), "820103" + std::string(48, '1'),
        std::string("8301038001148101140102050682011401010701010009")}) {
    const Certificate read = certificate_of(
        from_hex(fmt::format("8003008208112233445566778{0}ff8080{1}00000000002b4968a5820e10{2}e0010180"
                             "02027f81020101"
                             "0101e0800102800124800101010a0002027f01020100c0"
                             "01010081"
                             "008182{3}808083{3}02078001ff8080{3}{3}",
                             8, std::string(48, '2'), region, x)));
    EXPECT_EQ(read.issuer, CertificateId{0x1122334455667788});
    EXPECT_EQ(read.end - read.start, 1h);
    EXPECT_EQ(read.services, std::vector{Service::kCpm});
    EXPECT_EQ(read.issues, (std::vector{Service{36}, Service::kCpm}));
    EXPECT_FALSE(read.issues_all);
    EXPECT_EQ(read.point, from_hex("03" + x));
  }
}

TEST(CertificateFiles, HoldBytesOrDigits) {
  const ScratchFolder folder;
  const auto read = [&](const std::string& content) {
    std::ofstream(folder.path() / "root.cert", std::ios::binary) << content;
    return read_certificate_file(folder.path() / "root.cert").id;
  };
  const std::string digits = vector_of("certificates", "root");
  EXPECT_EQ(read(absl::HexStringToBytes(digits)), named("root").id);
  EXPECT_EQ(read("\xEF\xBB\xBF" + digits.substr(0, 64) + "\r\n" + absl::AsciiStrToUpper(digits.substr(64)) +
                 "\r\n"),
            named("root").id);
  for (const std::string& wrong :
       {std::string(), digits + digits, std::string("-----BEGIN CERTIFICATE-----")})
    EXPECT_THAT(error_of([&] { read(wrong); }), HasSubstr("root.cert is not one IEEE 1609.2 certificate"));
}

struct Pki {
  explicit Pki(Terms given = {kNow - 1h}) : terms(std::move(given)) {}

  Terms terms;
  Signer root = Signer::root(terms);
  Signer authority = root.authority(terms);

  Verifier verifier(std::size_t remembered = Verifier::kRemembered) const {
    return {std::array{root.certificate()}, std::array{authority.certificate()}, remembered};
  }
};

Bytes packet_of(const Signer& signer, bool attaches = true, Service service = Service::kCpm) {
  return signer.signed_packet(broadcast_of(kMessage, 1, {}, kNow), kNow, attaches, service);
}

TEST(Verifying, TakesEachCurveUnderEach) {
  constexpr std::array kCurves{Curve::kNistP256, Curve::kBrainpoolP256, Curve::kBrainpoolP384,
                               Curve::kNistP384};
  for (const Curve above : kCurves) {
    const Pki pki{{.start = kNow - 1h, .curve = above}};
    Verifier verifier = pki.verifier();
    for (const Curve curve : kCurves) {
      const Signer signer =
          Signer::load(pki.authority.pseudonym({.start = kNow - 1h, .curve = curve}).save());
      EXPECT_EQ(verdict_on(verifier, packet_of(signer)), Verdict::kValid);
      EXPECT_EQ(verdict_on(verifier, packet_of(signer, false)), Verdict::kValid);
    }
  }
}

TEST(Verifying, EndsWithAnyCertificateOfTheChain) {
  const Pki pki;
  Verifier verifier = pki.verifier();
  const Bytes brief = packet_of(pki.authority.pseudonym({kNow - 1h, 2h}));
  EXPECT_EQ(verdict_on(verifier, brief), Verdict::kValid);
  EXPECT_EQ(verdict_on(verifier, brief, kNow + 1h), Verdict::kOutOfDate);
  EXPECT_EQ(verdict_on(verifier, packet_of(pki.authority.pseudonym({kNow + 1h}))), Verdict::kOutOfDate);
  const Bytes lasting = packet_of(pki.authority.pseudonym({kNow - 1h, 999h}));
  EXPECT_EQ(verdict_on(verifier, lasting, kNow + 200h), Verdict::kOutOfDate);
}

TEST(Verifying, AsksForPermissionAtEachStep) {
  constexpr Service kAwareness{36};
  const Pki pki{{.start = kNow - 1h, .services = {kAwareness, Service::kCpm}}};
  Verifier verifier = pki.verifier();
  const Signer aware = pki.authority.pseudonym({.start = kNow - 1h, .services = {kAwareness}});
  EXPECT_EQ(verdict_on(verifier, packet_of(aware)), Verdict::kNotPermitted);
  EXPECT_EQ(verdict_on(verifier, packet_of(aware, true, kAwareness)), Verdict::kNotPermitted);
  EXPECT_EQ(verdict_on(verifier, packet_of(pki.authority.pseudonym({kNow - 1h}))), Verdict::kNotPermitted);
}

TEST(Verifying, TakesASignatureOnlyForTheServiceOfItsMessage) {
  const Terms terms{.start = kNow - 1h, .services = {Service::kCam, Service::kCpm}};
  const Pki pki{terms};
  const Signer both = pki.authority.pseudonym(terms);
  for (const Service claimed : terms.services) {
    const Bytes bytes = packet_of(both, true, claimed);
    for (const Service purpose : terms.services)
      EXPECT_EQ(pki.verifier().verify(open_packet(bytes).seal.value(), kNow, purpose),
                claimed == purpose ? Verdict::kValid : Verdict::kNotPermitted);
  }
}

TEST(Verifying, LetsNoPseudonymMakeOthers) {
  const Pki pki;
  Verifier verifier = pki.verifier();
  const Signer pseudonym = pki.authority.pseudonym(pki.terms);
  ASSERT_EQ(verdict_on(verifier, packet_of(pseudonym)), Verdict::kValid);
  EXPECT_EQ(verdict_on(verifier, packet_of(pseudonym.pseudonym(pki.terms))), Verdict::kUnknownIssuer);
}

TEST(Verifying, TakesAuthoritiesInAnyOrderButNoneOfAnotherRoot) {
  const Pki pki;
  const Signer lower = pki.authority.authority(pki.terms);
  Verifier verifier(std::array{pki.root.certificate()},
                    std::array{lower.certificate(), pki.authority.certificate()});
  EXPECT_EQ(verdict_on(verifier, packet_of(lower.pseudonym(pki.terms))), Verdict::kValid);
  EXPECT_THAT(error_of([] { return Verifier(std::array{named("root")}, std::array{named("other-aa")}); }),
              HasSubstr("no root bears out the authority e5cde27de9a84abf"));
}

TEST(Verifying, ForgetsOnlyPseudonymsThatAreNotInUse) {
  const Pki pki;
  Verifier verifier = pki.verifier(4);
  const Signer busy = pki.authority.pseudonym(pki.terms);
  const Signer gone = pki.authority.pseudonym(pki.terms);
  verdict_on(verifier, packet_of(busy));
  verdict_on(verifier, packet_of(gone));
  for (int newcomer = 0; newcomer < 12; ++newcomer) {
    verdict_on(verifier, packet_of(pki.authority.pseudonym(pki.terms)));
    EXPECT_EQ(verdict_on(verifier, packet_of(busy, false)), Verdict::kValid);
  }
  EXPECT_EQ(verdict_on(verifier, packet_of(gone, false)), Verdict::kCertificateNotSeen);
}

}  // namespace
}  // namespace harborline::geonet
