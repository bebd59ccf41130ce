#include <gtest/gtest.h>

#include "security/key_directory.h"
#include "security/tokens.h"
#include "unit/security/test_keys.h"

namespace qfence {
namespace {

TEST(KeyringTest, AuthorizesACertificateOnlyForItsOwnHost) {
  const TestKeys keys(3);
  const KeyId key_id = keys.make_keyring(kSecondHost)->get_active_key().id;
  for (const std::uint64_t host : {0, 1, 2, 3, 4}) {
    EXPECT_EQ(keys.make_keyring(kFirstHost)->is_authorized(HostId(host), key_id), host == 2);
  }
}

TEST(KeyringTest, RefusesARemovedHostUnderAnyId) {
  TestKeys keys(3);
  const KeyId key_id = keys.make_keyring(kSecondHost)->get_active_key().id;
  keys.remove_host(kSecondHost);
  for (const std::uint64_t host : {2, 3, 4, 100}) {
    EXPECT_FALSE(keys.make_keyring(kFirstHost)->is_authorized(HostId(host), key_id));
  }
}

TEST(KeyringTest, StaleListAuthorizesNewerHostsAndKeys) {
  TestKeys keys(2);
  const KeyringPointer stale = keys.make_keyring(kFirstHost);
  const HostId added_host = keys.add_host();
  keys.install_next_key(kSecondHost);
  keys.activate_next_key(kSecondHost);
  for (const HostId host : {kSecondHost, added_host}) {
    EXPECT_TRUE(stale->is_authorized(host, keys.make_keyring(host)->get_active_key().id));
  }
}

TEST(KeyringTest, AcceptsAnOldKeyUntilItIsRetired) {
  TestKeys keys(2);
  const KeyId old_id = keys.make_keyring(kSecondHost)->get_active_key().id;
  keys.install_next_key(kSecondHost);
  keys.activate_next_key(kSecondHost);
  EXPECT_TRUE(keys.make_keyring(kFirstHost)->is_authorized(kSecondHost, old_id));
  keys.retire_previous_key(kSecondHost);
  EXPECT_FALSE(keys.make_keyring(kFirstHost)->is_authorized(kSecondHost, old_id));
}

TEST(KeyringTest, PairKeyIsSharedByExactlyOnePair) {
  const TestKeys keys(3);
  const auto key = keys.make_keyring(kFirstHost)->derive_pair_key(1, kSecondHost, 1);
  ASSERT_TRUE(key);
  EXPECT_EQ(key, keys.make_keyring(kSecondHost)->derive_pair_key(1, kFirstHost, 1));
  EXPECT_NE(key, keys.make_keyring(HostId(3))->derive_pair_key(1, kFirstHost, 1));
  EXPECT_FALSE(keys.make_keyring(kFirstHost)->derive_pair_key(1, kSecondHost, 2));
}

TEST(KeyDirectoryTest, StoresPrivateFilesAndDeletesRetiredKeys) {
  using std::filesystem::perms;
  const std::filesystem::path directory = testing::TempDir() + generate_token();
  TestKeys keys(1);
  keys.install_next_key(kFirstHost);
  const KeyringPointer keyring = keys.make_keyring(kFirstHost);
  ASSERT_TRUE(store_keys(directory, keyring->get_member_list(), keyring->get_own_keys()));
  EXPECT_EQ(load_keyring(directory).value()->get_active_key().id.generation, 1U);
  EXPECT_EQ(status(directory).permissions(), perms::owner_all);
  EXPECT_EQ(status(directory / "host-1.pem").permissions(), perms::owner_read | perms::owner_write);

  ASSERT_TRUE(store_keys(directory, keyring->get_member_list(), {keyring->get_own_keys().back()}));
  EXPECT_FALSE(exists(directory / "host-1.pem"));
  EXPECT_EQ(load_keyring(directory).value()->get_active_key().id.generation, 2U);
  remove_all(directory);
}

TEST(CertificateTest, SuccessorChainVerifiesAgainstEitherAuthority) {
  const auto authority = CertificateAuthority::generate_authority();
  const auto successor =
      CertificateAuthority::decode_key_file(authority.generate_successor().encode_key_file())
          .value();
  const std::string old_chain = generate_host_key(authority, "h", "[::1]:1")->pem;
  const std::string new_chain = generate_host_key(successor, "h", "[::1]:1")->pem;
  EXPECT_TRUE(verify_certificate_chain(new_chain, authority.get_certificate_pem()));
  EXPECT_TRUE(verify_certificate_chain(new_chain, successor.get_certificate_pem()));
  EXPECT_FALSE(verify_certificate_chain(old_chain, successor.get_certificate_pem()));
  EXPECT_FALSE(verify_certificate_chain("", successor.get_certificate_pem()));
  EXPECT_FALSE(CertificateAuthority::decode_key_file(old_chain));
}

TEST(TokenTest, OnlyTheTokenItselfUnseals) {
  const std::string token = generate_token();
  const std::string sealed = seal_with_token(token, "key");
  EXPECT_EQ(unseal_with_token(token, sealed), "key");
  EXPECT_FALSE(unseal_with_token(hash_token(token), sealed));
  EXPECT_FALSE(unseal_with_token(token, sealed.substr(0, 10)));
}

}  // namespace
}  // namespace qfence
