#include "wire/datagram.h"

#include <sodium.h>

#include <map>

#include "wire/parity.h"
#include "wire/per_thread.h"

namespace harborline::wire {
namespace {

constexpr std::size_t kSaltBytes = crypto_aead_chacha20poly1305_ietf_NPUBBYTES;
constexpr std::size_t kCounterBytes = sizeof(Piece::counter);
constexpr std::size_t kTagBytes = crypto_aead_chacha20poly1305_ietf_ABYTES;
constexpr std::size_t kPieceHeaderBytes = kCounterBytes + 3;
constexpr std::size_t kSealBytes = kSaltBytes + kPieceHeaderBytes + kTagBytes;
// The protocol's version is the high four bits of a sealed datagram's first byte.
constexpr int kVersion = 2;
constexpr int kVersionShift = 4;

std::uint8_t first_byte(std::uint8_t type) { return kVersion << kVersionShift | type; }

void write_header(const Header& header, Bytes& out) {
  Writer writer(out);
  const auto* certified = std::get_if<CertifiedHeader>(&header);
  if (certified != nullptr && certified->certificate.is_gateways) {
    writer(first_byte(CertifiedHeader::kGatewaysType), *certified, certified->certificate.withdrawal);
  } else if (certified != nullptr && certified->certificate.is_version_2()) {
    writer(first_byte(CertifiedHeader::kSensorsType), *certified);
    Certificate(certified->certificate).sensor_fields(writer);
  } else {
    std::visit([&](const auto& kind) { writer(first_byte(kind.kType), kind); }, header);
  }
}

// The start of the header, then the salt and the counter.
using LongNonce = std::array<std::uint8_t, crypto_aead_xchacha20poly1305_ietf_NPUBBYTES>;
LongNonce long_nonce(const std::uint8_t* header, const std::uint8_t* salt) {
  LongNonce nonce{};
  std::copy_n(salt, kSaltBytes + kCounterBytes,
              std::copy_n(header, nonce.size() - kSaltBytes - kCounterBytes, nonce.begin()));
  return nonce;
}

// In place. The salt is a hash of the datagram under a random key. So it is random, and two machines that
// draw the same numbers, as a clone or a restored snapshot does, share one only for the very same datagram.
void seal(std::span<std::uint8_t> datagram, std::size_t header_size, const CipherKey& key,
          const Random& random) {
  const std::array<std::uint64_t, 2> drawn{random(), random()};
  std::array<std::uint8_t, crypto_shorthash_siphashx24_BYTES> hash{};
  crypto_shorthash_siphashx24(hash.data(), datagram.data(), datagram.size() - kTagBytes,
                              reinterpret_cast<const std::uint8_t*>(drawn.data()));
  std::uint8_t* const salt = &datagram[header_size];
  std::copy_n(hash.begin(), kSaltBytes, salt);
  const auto secret =
      datagram.first(datagram.size() - kTagBytes).subspan(header_size + kSaltBytes + kCounterBytes);
  crypto_aead_xchacha20poly1305_ietf_encrypt(secret.data(), nullptr, secret.data(), secret.size(),
                                             datagram.data(), header_size, nullptr,
                                             long_nonce(datagram.data(), salt).data(), key.data());
}

// Leaves the counter and all after it in the buffer.
bool unseal(const Sealed& sealed, const CipherKey& key, OpenBuffer& buffer) {
  const ByteView header = sealed.header_bytes;
  const ByteView piece = sealed.rest.subspan(kSaltBytes);
  std::copy_n(piece.begin(), kCounterBytes, buffer.begin());
  const ByteView secret = piece.subspan(kCounterBytes);
  return crypto_aead_xchacha20poly1305_ietf_decrypt(
             &buffer[kCounterBytes], nullptr, nullptr, secret.data(), secret.size(), header.data(),
             header.size(), long_nonce(header.data(), sealed.rest.data()).data(), key.data()) == 0;
}

// The message, padded to `count` equal pieces, and then their spares. Valid until this thread's next call.
ByteView with_spares(ByteView message, const Split& split, std::size_t piece_bytes) {
  auto& pieces = per_thread<Bytes, struct PiecesRoom>();
  pieces.assign(message.begin(), message.end());
  pieces.resize((split.count + split.spares) * piece_bytes);
  add_spares(pieces, split.count, split.spares);
  return pieces;
}

}  // namespace

bool Piece::is_sound() const {
  return count > 0 && index < count + (count <= kMostProtectedPieces ? kMostSpares : 0);
}

std::optional<SharedKeys> agree_as_vehicle(const SecretKey& key, const PublicKey& own,
                                           const PublicKey& node) {
  SharedKeys keys;
  if (crypto_kx_client_session_keys(keys.receive.data(), keys.send.data(), own.data(), key.bytes.data(),
                                    node.data()) != 0)
    return std::nullopt;
  return keys;
}

std::optional<SharedKeys> agree_as_node(const SecretKey& key, const PublicKey& own,
                                        const PublicKey& vehicle) {
  SharedKeys keys;
  if (crypto_kx_server_session_keys(keys.receive.data(), keys.send.data(), own.data(), key.bytes.data(),
                                    vehicle.data()) != 0)
    return std::nullopt;
  return keys;
}

std::optional<SharedKeys> agree_as_sender(const SecretKey& key, const Certificate& own,
                                          const PublicKey& node) {
  if (!own.is_gateways) return agree_as_vehicle(key, own.key, node);
  auto& agreed =
      per_thread<std::map<std::pair<Seed, PublicKey>, std::optional<SharedKeys>>, struct AgreedRoom>();
  std::optional<SharedKeys>& keys = agreed[{key.bytes, node}];
  if (!keys) keys = agree_as_vehicle(key, own.key, node);
  return keys ? std::optional(keys_of_sender(*keys, own.identity.vehicle)) : std::nullopt;
}

SharedKeys keys_of_sender(const SharedKeys& gateways, VehicleId sender) {
  const auto derived = [&](const CipherKey& from) {
    CipherKey key{};
    crypto_kdf_derive_from_key(key.data(), key.size(), raw(sender), "hlsender", from.data());
    return key;
  };
  return {derived(gateways.receive), derived(gateways.send)};
}

std::optional<Sealed> parse_datagram(ByteView datagram) {
  if (datagram.size() > kMaxDatagramBytes) return std::nullopt;
  Reader reader(datagram);
  std::uint8_t type = 0;
  reader(type);
  if (type >> kVersionShift != kVersion) return std::nullopt;
  Sealed sealed;
  switch (type % (1 << kVersionShift)) {
    case CertifiedHeader::kType:
      reader(sealed.header.emplace<CertifiedHeader>());
      break;
    case CertifiedHeader::kSensorsType:
      reader(sealed.header.emplace<CertifiedHeader>());
      std::get<CertifiedHeader>(sealed.header).certificate.sensor_fields(reader);
      break;
    case CertifiedHeader::kGatewaysType:
      reader(sealed.header.emplace<CertifiedHeader>());
      std::get<CertifiedHeader>(sealed.header).certificate.is_gateways = true;
      reader(std::get<CertifiedHeader>(sealed.header).certificate.withdrawal);
      break;
    case TicketedHeader::kType:
      reader(sealed.header.emplace<TicketedHeader>());
      break;
    case AnswerHeader::kType:
      reader(sealed.header.emplace<AnswerHeader>());
      break;
    default:
      return std::nullopt;
  }
  sealed.rest = reader.rest();
  if (sealed.rest.size() < kSealBytes) return std::nullopt;
  sealed.header_bytes = datagram.first(datagram.size() - sealed.rest.size());
  return sealed;
}

std::optional<Piece> open_piece(const Sealed& sealed, const CipherKey& key, OpenBuffer& buffer) {
  if (!unseal(sealed, key, buffer)) return std::nullopt;
  Reader reader(ByteView(buffer).first(sealed.rest.size() - kSaltBytes - kTagBytes));
  Piece piece;
  reader(piece.counter, piece.index, piece.count, piece.padding);
  piece.bytes = reader.rest();
  if (!piece.is_sound()) return std::nullopt;
  return piece;
}

Volley seal_message(const Header& header, ByteView message, const CipherKey& key, std::uint32_t& counter,
                    const Random& random, Bytes& out, const Protection& protection) {
  const std::size_t first = out.size();
  write_header(header, out);
  const std::size_t header_size = out.size() - first;
  const std::size_t overhead = header_size + kSealBytes;
  const Split split = split_for(message.size(), kMaxDatagramBytes - overhead, protection);
  if (split.count > UINT8_MAX) {
    out.resize(first);
    return {};
  }
  const std::size_t piece_bytes =
      split.spares > 0 ? (message.size() + split.count - 1) / split.count : kMaxDatagramBytes - overhead;
  const std::size_t padding = split.spares > 0 ? split.count * piece_bytes - message.size() : 0;
  // The spares of a single piece are its copies.
  const std::size_t stride = split.count > 1 ? piece_bytes : 0;
  if (split.count > 1 && split.spares > 0) message = with_spares(message, split, piece_bytes);

  for (std::size_t index = 0, start = first; index < split.count + split.spares;
       ++index, start = out.size()) {
    const ByteView rest = message.subspan(index * stride);
    const ByteView bytes = rest.first(std::min(piece_bytes, rest.size()));
    out.resize(start + overhead + bytes.size());
    if (index > 0) std::copy_n(&out[first], header_size, &out[start]);
    std::uint8_t* const piece = &out[start + header_size + kSaltBytes];
    std::memcpy(piece, &counter, kCounterBytes);
    std::ranges::copy(std::array{index, split.count, padding}, piece + kCounterBytes);
    std::ranges::copy(bytes, piece + kPieceHeaderBytes);
    seal(std::span(out).subspan(start), header_size, key, random);
    ++counter;
  }
  return {split, overhead + piece_bytes};
}

}  // namespace harborline::wire
