import js from '@eslint/js';
import globals from 'globals';

export default [
  js.configs.recommended,
  { rules: { 'no-unused-vars': ['error', { varsIgnorePattern: '^_$' }] } },
  { files: ['**/console/assets/*.js'], languageOptions: { globals: globals.browser } },
  { files: ['**/drivers/js/*.js'], languageOptions: { globals: globals.node, sourceType: 'commonjs' } },
];
