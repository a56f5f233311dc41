#include "geonet/ecdsa.h"

#include <openssl/core_names.h>
#include <openssl/ec.h>
#include <openssl/evp.h>

#include <array>

#include "base/error.h"

namespace harborline::geonet {
namespace {

using Context = std::unique_ptr<EVP_PKEY_CTX, decltype(&EVP_PKEY_CTX_free)>;
using Pair = std::unique_ptr<ECDSA_SIG, decltype(&ECDSA_SIG_free)>;

char* name_of(Curve curve) {
  static constexpr std::array kNames{"prime256v1", "brainpoolP256r1", "brainpoolP384r1", "secp384r1"};
  return const_cast<char*>(kNames[static_cast<std::size_t>(curve)]);
}

Bytes der_of(const auto* value, auto encode) {
  Bytes der(encode(value, nullptr));
  std::uint8_t* end = der.data();
  encode(value, &end);
  return der;
}

BIGNUM* number_of(ByteView bytes) { return BN_bin2bn(bytes.data(), static_cast<int>(bytes.size()), nullptr); }

Bytes bytes_of(const BIGNUM* number, Curve curve) {
  Bytes bytes(width_of(curve));
  BN_bn2binpad(number, bytes.data(), static_cast<int>(bytes.size()));
  return bytes;
}

}  // namespace

Bytes hash_of(ByteView bytes, Curve curve) {
  // Looking one up costs more than a short hash.
  static const EVP_MD* const kShort = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  static const EVP_MD* const kLong = EVP_MD_fetch(nullptr, "SHA384", nullptr);
  Bytes hash(width_of(curve));
  const EVP_MD* kind = hash.size() == 32 ? kShort : kLong;
  invariant(EVP_Digest(bytes.data(), bytes.size(), hash.data(), nullptr, kind, nullptr) == 1,
            "hashing works");
  return hash;
}

Key::Key(Curve curve, EVP_PKEY* owned)
    : curve_(curve), key_(owned, EVP_PKEY_free), verifying_(nullptr, EVP_PKEY_CTX_free) {
  if (!key_) throw Error("its key is not valid");
  verifying_.reset(EVP_PKEY_CTX_new_from_pkey(nullptr, owned, nullptr));
  EVP_PKEY_verify_init(verifying_.get());
}

Key Key::of_point(Curve curve, ByteView point) {
  std::array parameters{OSSL_PARAM_construct_utf8_string(OSSL_PKEY_PARAM_GROUP_NAME, name_of(curve), 0),
                        OSSL_PARAM_construct_octet_string(
                            OSSL_PKEY_PARAM_PUB_KEY, const_cast<std::uint8_t*>(point.data()), point.size()),
                        OSSL_PARAM_construct_end()};
  const Context context(EVP_PKEY_CTX_new_from_name(nullptr, "EC", nullptr), EVP_PKEY_CTX_free);
  EVP_PKEY* key = nullptr;
  EVP_PKEY_fromdata_init(context.get());
  EVP_PKEY_fromdata(context.get(), &key, EVP_PKEY_PUBLIC_KEY, parameters.data());
  return {curve, key};
}

Key Key::of_secret(Curve curve, ByteView secret) {
  const std::uint8_t* start = secret.data();
  return {curve, d2i_PrivateKey(EVP_PKEY_EC, nullptr, &start, std::ssize(secret))};
}

Key Key::generate(Curve curve) { return {curve, EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", name_of(curve))}; }

Bytes Key::coordinates() const {
  Bytes point(1 + 2 * width_of(curve_));
  EVP_PKEY_get_octet_string_param(key_.get(), OSSL_PKEY_PARAM_ENCODED_PUBLIC_KEY, point.data(), point.size(),
                                  nullptr);
  return {point.begin() + 1, point.end()};
}

Bytes Key::point() const {
  Bytes point = coordinates();
  point.insert(point.begin(), 2 + point.back() % 2);
  point.resize(1 + width_of(curve_));
  return point;
}

Bytes Key::secret() const { return der_of(key_.get(), i2d_PrivateKey); }

Bytes Key::digest_of(ByteView data, ByteView context) const {
  Bytes both = hash_of(data, curve_);
  both.insert(both.end(), context.begin(), context.end());
  return hash_of(both, curve_);
}

bool Key::verifies(ByteView data, ByteView context, const Signature& signature) const {
  return verifies(digest_of(data, context), signature);
}

bool Key::verifies(ByteView digest, const Signature& signature) const {
  if (signature.curve != curve_) return false;
  const Pair pair(ECDSA_SIG_new(), ECDSA_SIG_free);
  ECDSA_SIG_set0(pair.get(), number_of(signature.r), number_of(signature.s));
  const Bytes der = der_of(pair.get(), i2d_ECDSA_SIG);
  return EVP_PKEY_verify(verifying_.get(), der.data(), der.size(), digest.data(), digest.size()) == 1;
}

Signature Key::sign(ByteView data, ByteView context) const {
  const Bytes digest = digest_of(data, context);
  const Context signing(EVP_PKEY_CTX_new_from_pkey(nullptr, key_.get(), nullptr), EVP_PKEY_CTX_free);
  Bytes der(EVP_PKEY_get_size(key_.get()));
  std::size_t size = der.size();
  EVP_PKEY_sign_init(signing.get());
  invariant(EVP_PKEY_sign(signing.get(), der.data(), &size, digest.data(), digest.size()) == 1,
            "a key that signs has its secret");
  const std::uint8_t* start = der.data();
  const Pair pair(d2i_ECDSA_SIG(nullptr, &start, static_cast<long>(size)), ECDSA_SIG_free);
  return {curve_, bytes_of(ECDSA_SIG_get0_r(pair.get()), curve_),
          bytes_of(ECDSA_SIG_get0_s(pair.get()), curve_)};
}

}  // namespace harborline::geonet
