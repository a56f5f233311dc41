#include "wire/datagram.h"

#include <sodium.h>

#include <map>

namespace harborline::wire {
namespace {

constexpr std::size_t kNonceBytes = crypto_aead_chacha20poly1305_ietf_NPUBBYTES;
constexpr std::size_t kTagBytes = crypto_aead_chacha20poly1305_ietf_ABYTES;
constexpr std::size_t kPieceHeaderBytes = 6;
constexpr std::size_t kSealBytes = kNonceBytes + kPieceHeaderBytes + kTagBytes;

void write_header(const Header& header, Bytes& out) {
  Writer writer(out);
  const auto* certified = std::get_if<CertifiedHeader>(&header);
  if (certified != nullptr && certified->certificate.is_gateways) {
    writer(CertifiedHeader::kGatewaysType, *certified);
  } else if (certified != nullptr && certified->certificate.is_version_2()) {
    writer(CertifiedHeader::kVersion2Type, *certified);
    Certificate(certified->certificate).sensor_fields(writer);
  } else {
    std::visit([&](const auto& kind) { writer(kind.kType, kind); }, header);
  }
}

}  // namespace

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
  thread_local std::map<std::pair<Seed, PublicKey>, std::optional<SharedKeys>> agreed;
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
  Sealed sealed;
  switch (type) {
    case CertifiedHeader::kType:
      reader(sealed.header.emplace<CertifiedHeader>());
      break;
    case CertifiedHeader::kVersion2Type:
      reader(sealed.header.emplace<CertifiedHeader>());
      std::get<CertifiedHeader>(sealed.header).certificate.sensor_fields(reader);
      break;
    case CertifiedHeader::kGatewaysType:
      reader(sealed.header.emplace<CertifiedHeader>());
      std::get<CertifiedHeader>(sealed.header).certificate.is_gateways = true;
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
  const ByteView secret = sealed.rest.subspan(kNonceBytes);
  if (crypto_aead_chacha20poly1305_ietf_decrypt(buffer.data(), nullptr, nullptr, secret.data(), secret.size(),
                                                sealed.header_bytes.data(), sealed.header_bytes.size(),
                                                sealed.rest.data(), key.data()) != 0)
    return std::nullopt;
  Reader reader(ByteView(buffer).first(secret.size() - kTagBytes));
  Piece piece;
  reader(piece);
  piece.bytes = reader.rest();
  if (piece.index >= piece.count) return std::nullopt;
  return piece;
}

void seal_message(const Header& header, ByteView message, const CipherKey& key, std::uint32_t& counter,
                  const Random& random, Bytes& out) {
  const std::size_t first = out.size();
  write_header(header, out);
  const std::size_t header_size = out.size() - first;
  out.resize(first);
  const std::size_t room = kMaxDatagramBytes - header_size - kSealBytes;
  const std::size_t count = std::max<std::size_t>(1, (message.size() + room - 1) / room);
  if (count > UINT8_MAX) return;

  for (Piece piece{.count = static_cast<std::uint8_t>(count)}; piece.index < piece.count; ++piece.index) {
    const std::size_t start = out.size();
    write_header(header, out);
    piece.counter = counter++;
    const ByteView bytes =
        message.subspan(piece.index * room).first(std::min(room, message.size() - piece.index * room));

    const std::array<std::uint64_t, 2> nonce{random(), random()};
    Writer writer(out);
    writer.append(nonce.data(), kNonceBytes);
    writer(piece);
    writer.append(bytes.data(), bytes.size());
    out.resize(out.size() + kTagBytes);
    std::uint8_t* const clear = &out[start];
    std::uint8_t* const secret = clear + header_size + kNonceBytes;
    crypto_aead_chacha20poly1305_ietf_encrypt(secret, nullptr, secret, kPieceHeaderBytes + bytes.size(),
                                              clear, header_size, nullptr, clear + header_size, key.data());
  }
}

}  // namespace harborline::wire
